//! `Sim::use_fast_crypto` with the real libraries.

use crate::fixture::{Project, format_client_test, format_package};

const DEPENDENCIES: &str = r#"aes-gcm = "0.11"
aes-gcm-old = { package = "aes-gcm", version = "0.10" }
aws-lc-rs = "1"
chacha20poly1305 = "0.10"
hmac = "0.12"
ring = "0.17"
rustls = { version = "0.23", features = ["ring"] }
sha1 = "0.10"
"#;
const SOURCES: [(&str, &[u8]); 7] = [
    ("main.rs", include_bytes!("sources/fast_crypto/main.rs")),
    ("agreement.rs", include_bytes!("sources/fast_crypto/agreement.rs")),
    ("packets.rs", include_bytes!("sources/fast_crypto/packets.rs")),
    ("signatures.rs", include_bytes!("sources/fast_crypto/signatures.rs")),
    ("tls.rs", include_bytes!("sources/fast_crypto/tls.rs")),
    ("certificate.der", include_bytes!("sources/fast_crypto/certificate.der")),
    ("key.der", include_bytes!("sources/fast_crypto/key.der")),
];

#[test]
fn stand_ins_accept_and_reject_what_real_cryptography_does_across_libraries() {
    let project = Project::new("fast_crypto");
    project.append_to_file("Cargo.toml", DEPENDENCIES);
    for (name, contents) in SOURCES {
        project.write_file(&format!("tests/sim/{name}"), contents);
    }
    for parameter in ["is_fast=false", "is_fast=true"] {
        project
            .run_campaign(&["algorithms", "--seeds=0..2", "--verify=all", "--parameter", parameter])
            .assert_passed(2);
        project.run_campaign(&["tls::handshake_has_its_costs", "--seeds=0", "--parameter", parameter]).assert_passed(1);
    }
    project.run_campaign(&["signatures_cross_hosts", "--seeds=0", "--shards=2"]).assert_passed(1);
    project.run_campaign(&["late_call", "--seeds=0"]).assert_exit_code(2).assert_contains("after a key was created");

    // The previous build had tests in this target, so it is linked, now without the simulator.
    let source = "#[test] fn plain() { ring::aead::UnboundKey::new(&ring::aead::AES_128_GCM, &[0; 16]).unwrap(); }";
    project.write_file("tests/sim/main.rs", source).write_file("tests/other.rs", format_client_test("other", "()"));
    project.run_campaign(&["--seeds=0"]).assert_passed(1);
}

#[test]
fn an_unsupported_version_affects_only_the_tests_that_use_fast_crypto() {
    let project = Project::new("unsupported_crypto");
    // The overlay finds no function of this ring. In this aes-gcm, it finds all, but the result does not compile.
    project.write_package("../ring", format_package("ring"), "");
    let source = "pub struct AesGcm {} impl AesGcm { pub fn encrypt_in_place_detached() {} \
        pub fn decrypt_in_place_detached() {} }";
    project.write_package("../aes-gcm", format_package("aes-gcm"), source);
    project.append_to_file("Cargo.toml", "ring.path = \"../ring\"\naes-gcm.path = \"../aes-gcm\"\n");
    let fast_test = "#[relaysim::test] fn fast(sim: &mut relaysim::Sim) { sim.use_fast_crypto(); }";
    let real_test = format_client_test("real", "extern crate aes_gcm; extern crate ring");
    project.write_file("tests/sim.rs", real_test + fast_test);
    project.run_campaign(&["real", "--seeds=0"]).assert_passed(1);
    let output = project.run_campaign(&["fast", "--seeds=0"]).assert_exit_code(2).assert_contains("does not support");
    output.assert_contains("ring@0.1.0").assert_contains("aes-gcm@0.1.0");
}

#[test]
fn results_equal_those_of_another_implementation_that_the_executable_links() {
    let project = Project::new("mixed_crypto");
    project.write_package("../p256", format_package("p256"), "");
    project.append_to_file("Cargo.toml", DEPENDENCIES).append_to_file("Cargo.toml", "p256.path = '../p256'\n");
    project.write_file("tests/ciphers.rs", include_str!("sources/fast_crypto/mixed_ciphers.rs"));
    project.write_file("tests/public_keys.rs", include_str!("sources/fast_crypto/mixed_public_keys.rs"));
    project.run_campaign(&["--seeds=0"]).assert_passed(3);
}

#[test]
#[should_panic(expected = "KNOWN BUG mixed-cryptography:")]
fn signatures_are_real_for_an_implementation_that_the_build_does_not_know() {
    let project = Project::new("unknown_crypto");
    let source = include_str!("sources/fast_crypto/mixed_public_keys.rs").replace("extern crate p256;", "");
    project.append_to_file("Cargo.toml", DEPENDENCIES).write_file("tests/sim.rs", source);
    let verdicts = project.run_campaign(&["--seeds=0"]).parse_verdicts();
    assert!(verdicts[0]["kind"] != "panic", "KNOWN BUG mixed-cryptography: the second signature is a stand-in");
    assert_eq!(verdicts[0]["status"], "passed");
}
