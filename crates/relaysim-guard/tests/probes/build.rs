fn main() {
    println!("cargo::rerun-if-changed=src/native.c");
    cc::Build::new().file("src/native.c").debug(true).opt_level(0).compile("native");
}
