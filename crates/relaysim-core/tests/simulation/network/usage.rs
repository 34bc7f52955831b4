use crate::scenario::ms;
use crate::usage::assert_usage_error;
use relaysim_core::Link;
use relaysim_core::net::{FilterAction, Nat, NatType, Routing};
use relaysim_model::{Fault, Traffic};

#[test]
fn invalid_network_names_its_cause() {
    for (link, expected_text) in [
        (Link::new().mtu(575), "MTU 575"),
        (Link::new().drop_fragments(), "without an MTU"),
        (Link::new().bandwidth(0, 1000), "bandwidth is 0"),
        (Link::new().burst_loss(0.5, ms(0), ms(1)), "nonzero mean_burst"),
        (Link::new().burst_loss(2.0, ms(1), ms(1)), "burst loss probability 2"),
        (Link::new().corrupt(f64::NAN), "corruption probability NaN"),
    ] {
        assert_usage_error(&[], expected_text, |sim| sim.set_link("*", "*", link));
    }
    for (fault, expected_text) in [
        (Fault::partition("client", "edge-*", ms(1)), "no host matches \"edge-*\""),
        (Fault::hold("client", "client", ms(1)), "is the host itself"),
        (Fault::nat_rebind("client", ms(0)), "not behind a NAT gateway"),
        (Fault::isolate("!*", ms(1)), "no host matches \"!*\""),
        (Fault::isolate("*,!edge", ms(1)), "no host matches \"edge\""),
        (Fault::bandwidth("client", 0, 1, ms(1)), "bandwidth is 0"),
        (Fault::pause("client", ms(1)).only(Traffic::Udp), "`only` applies to loss"),
        (Fault::isolate("client", ms(1)).only(Traffic::Udp).only(Traffic::Tcp), "both udp and tcp"),
        (Fault::isolate("client", ms(1)).only(Traffic::FlowFraction(25.0)), "flow fraction 25"),
    ] {
        assert_usage_error(&[], expected_text, |sim| sim.schedule_fault(ms(1), fault));
    }
    let nat = Nat::new(NatType::FullCone);
    assert_usage_error(&[], "already behind", |sim| _ = ["*", "client"].map(|hosts| sim.add_nat(hosts, nat)));
    assert_usage_error(&[], "nonzero udp_timeout", |sim| _ = sim.add_nat("*", nat.udp_timeout(ms(0))));
    assert_usage_error(&[], "already belongs", |sim| sim.add_host_address("client", [10, 0, 0, 1]));
    assert_usage_error(&[], "already belongs", |sim| sim.add_service_address([10, 0, 0, 1], "*", Routing::Ecmp));
    assert_usage_error(&[], "a member of a service", |sim| {
        sim.add_service_address([192, 0, 2, 1], "*", Routing::Ecmp);
        sim.add_nat("*", nat);
    });
    assert_usage_error(&[], "MTU 1", |sim| {
        sim.add_client("peer", async { Ok::<(), ()>(()) });
        sim.schedule_fault(ms(1), Fault::link("client", "peer", Link::new().mtu(1), ms(1)));
    });
    assert_usage_error(&[], "bandwidth is 0", |sim| sim.set_host_bandwidth("*", 0, 1));
    assert_usage_error(&[], "no host named \"edge\"", |sim| _ = sim.get_host_address("edge"));
    assert_usage_error(&[], "loopback", |sim| sim.add_host_address("client", [127, 0, 0, 2]));
    assert_usage_error(&[], "no host named", |sim| sim.add_host_address("edge", [192, 0, 2, 1]));
    assert_usage_error(&[], "no host matches", |sim| sim.add_packet_filter("*", "edge", |_| FilterAction::Pass));
    assert_usage_error(&[], "a pattern", |sim| sim.set_dns_record("*.example", []));
    assert_usage_error(&[], "is empty", |sim| sim.set_dns_delay(ms(2)..=ms(1)));
    assert_usage_error(&[], "probability -1", |sim| sim.set_dns_failure_probability(-1.0));
}

#[test]
fn invalid_trace_or_matrix_names_its_line() {
    for (contents, expected_text) in [
        (&b"\n"[..], "it is empty"),
        (b"0\n0", "no line after time 0"),
        (b"1\r\n\r\n# note\r\n2.5\r\n3", "line 4: \"2.5\" is not a whole number"),
        (b"5\n4", "line 2: the time does not follow"),
        (b"\xff\xfe1\0", "line 1: the text is not UTF-8"),
        (b"0,12\n1,13", "line 1: expected a mahimahi timestamp, or a header"),
        (b"time_s;rate_mbps\n0;1,5", "line 2: \"1,5\" in the column"),
        (b"time,rate_mbps\n0,1", "line 1: the column \"time\" must end with one of the units ms, s, us"),
        (b"time_s,rate (MBps)\n0,1", "the column \"rate (MBps)\" must end"),
        (b"time_s,delay_ms,rtt_ms\n0,1,2", "have the same quantity"),
        (b"time_s,rate_mbps\n0,1,5", "line 2: \"5\" follows the last of 2 columns"),
        (b"time_s,rate_mbps\n0,1\n1", "line 3: \"\" in the column \"rate_mbps\" is not a number"),
        (b"time_s,loss_fraction\n0,5", "line 2: \"5\" in the column \"loss_fraction\" is not a number from 0 to 1"),
        (b"time_s,rate_mbps\n0,NaN", "line 2"),
        (b"time_s,rate_mbps\n0,0", "nonzero rate"),
    ] {
        assert_usage_error(&[], expected_text, |sim| _ = sim.add_link_trace(contents));
    }
    for (contents, expected_text) in [
        ("from client\nclient 1", "line 1: expected a corner cell"),
        ("from,client\n\nclient,-1", "line 3: \"-1\" is not a latency"),
        ("from,client\nclient,1,5", "line 2: \"5\" follows"),
        ("from,client\nclient,1\nclient,2", "line 3: the latency from \"client\" to \"client\" is repeated"),
        ("from,eu-*\nclient,1", "no host matches \"eu-*\""),
        ("from,client", "it has no latency"),
    ] {
        assert_usage_error(&[], expected_text, |sim| sim.set_latency_matrix(contents, Link::new()));
    }
    let link = Link::new().trace(relaysim_core::LinkTrace::new(0, 1), 1);
    assert_usage_error(&[], "the test adds 0 link traces", |sim| sim.set_link("*", "*", link));
    assert_usage_error(&[], "nonzero slot_interval", |sim| sim.set_link("*", "*", Link::new().slots(ms(0))));
    assert_usage_error(&[], "whole number of seconds", |sim| sim.set_dns_ttl("*", ms(1500)));
    assert_usage_error(&[], "max_flow_count", |sim| {
        _ = sim.add_nat("*", Nat::new(NatType::FullCone).max_flow_count(0))
    });
    assert_usage_error(&[], "virtualize_std", |sim| sim.schedule_fault(ms(1), Fault::disk_full("client", ms(1))));
}
