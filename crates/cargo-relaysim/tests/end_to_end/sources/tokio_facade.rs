//! Runs the facade's conformance tests that need the shadow build. The end-to-end test appends their modules.

macro_rules! test_in_shadow_build {
    ($(async fn $name:ident() $body:block)*) => {$(
        #[relaysim::test]
        fn $name(sim: &mut relaysim::Sim) {
            sim.add_client("client", async {
                $body;
                Ok::<(), ()>(())
            });
        }
    )*};
}
