//! Starts either server on a loopback address that no other test uses.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use relaysim_services::{Persistence, Redis};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::task::{JoinHandle, spawn_local};

pub const PASSWORD: &str = "secret";

#[derive(Clone, Copy, PartialEq)]
pub enum Implementation {
    Simulated,
    Real,
}

pub enum Process {
    Task(JoinHandle<io::Result<()>>),
    Child(Child),
}

pub struct Server {
    pub address: SocketAddr,
    pub process: Process,
    start_process: Box<dyn Fn() -> Process>,
}

fn create_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(16379);
    (Ipv4Addr::from_bits(0x7f40_0000 | std::process::id()), NEXT_PORT.fetch_add(1, Ordering::Relaxed)).into()
}

fn start_real_server(address: SocketAddr, directory: &Path, persistence: Persistence) -> Child {
    // `cargo xtask install-prerequisites` installs it there.
    let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/test-tools/bin/redis-server"));
    command.args(["--bind", &address.ip().to_string(), "--port", &address.port().to_string()]);
    if persistence == Persistence::AppendOnly {
        command.args(["--appendonly", "yes", "--appendfsync", "always"]);
    }
    command.args(["--requirepass", PASSWORD]).current_dir(directory).stdout(Stdio::null()).spawn().unwrap()
}

impl Server {
    /// It needs a `LocalSet`.
    pub async fn start(implementation: Implementation, persistence: Persistence) -> Self {
        let (address, directory) = (create_address(), TempDir::new().unwrap());
        let host = Redis::new().address(address).password(PASSWORD).persistence(persistence).into_host();
        let start_process = Box::new(move || match implementation {
            Implementation::Simulated => Process::Task(spawn_local(host())),
            Implementation::Real => Process::Child(start_real_server(address, directory.path(), persistence)),
        });
        let server = Self { address, process: start_process(), start_process };
        server.wait_until_ready().await;
        server
    }

    async fn wait_until_ready(&self) {
        let url = format!("redis://:{PASSWORD}@{}", self.address);
        for _ in 0..6000 {
            if let Ok(mut connection) = redis::Client::open(&*url).unwrap().get_multiplexed_async_connection().await
                && redis::cmd("DBSIZE").exec_async(&mut connection).await.is_ok()
            {
                return;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        panic!("the server at {} does not answer", self.address);
    }

    pub async fn kill_and_restart(&mut self) {
        self.kill_process();
        if let Process::Task(task) = &mut self.process {
            task.await.unwrap_err();
        }
        self.process = (self.start_process)();
        self.wait_until_ready().await;
    }

    fn kill_process(&mut self) {
        match &mut self.process {
            Process::Task(task) => task.abort(),
            Process::Child(child) => drop(child.kill().and_then(|()| child.wait()).unwrap()),
        }
    }

    pub async fn connect_stream(&self) -> TcpStream {
        TcpStream::connect(self.address).await.unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill_process();
    }
}
