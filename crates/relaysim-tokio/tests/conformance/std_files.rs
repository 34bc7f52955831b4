//! Paths, metadata, and `tokio::fs`, whose operations run on another thread.

use std::io::ErrorKind;
use std::path::PathBuf;

fn create_path(name: &str) -> PathBuf {
    std::env::temp_dir().join(format!("relaysim-conformance-{}-{name}", std::process::id()))
}

test_main_in_shadow_build! {
    fn trailing_slash_requires_a_directory() {
        let (path, directory_path) = (create_path("source"), create_path("destination/"));
        std::fs::write(&path, "").unwrap();
        let results = [
            std::fs::write(&directory_path, ""),
            std::fs::rename(&path, &directory_path),
            std::fs::hard_link(&path, &directory_path),
            std::os::unix::fs::symlink(&path, &directory_path),
        ];
        let expected = [ErrorKind::IsADirectory, ErrorKind::NotADirectory, ErrorKind::NotFound, ErrorKind::NotFound];
        assert_eq!(results.map(|result| result.unwrap_err().kind()), expected);
        std::fs::remove_file(path).unwrap();
    }

    fn loop_of_file_operations_lets_other_tasks_run() {
        let path = create_path("ready");
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            tokio::spawn(tokio::fs::write(path.clone(), ""));
            while tokio::fs::remove_file(&path).await.is_err() {}
        });
    }

    fn dropped_runtime_completes_an_unflushed_write() {
        use tokio::io::AsyncWriteExt;
        let path = create_path("unflushed");
        let write = async { tokio::fs::File::create(&path).await?.write_all(b"data").await };
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(write).unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), b"data");
        std::fs::remove_file(path).unwrap();
    }
}
