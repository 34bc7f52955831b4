//! Generates the gRPC client and server from a definition in Rust, so that the build needs no `protoc`.

use tonic_build::manual::{Builder, Method, Service};

fn main() {
    let method = Method::builder()
        .name("assign_relay")
        .route_name("AssignRelay")
        .input_type("crate::scheduler::Session")
        .output_type("crate::scheduler::Assignment")
        .codec_path("tonic_prost::ProstCodec")
        .build();
    Builder::new().compile(&[Service::builder().name("Scheduler").package("control").method(method).build()]);
}
