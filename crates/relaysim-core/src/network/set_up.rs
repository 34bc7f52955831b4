//! Changes of the network's configuration, which precede the first packet. Errors are messages for the test's author.

use super::Network;
use super::address::get_subnet_ips;
use super::bandwidth::Bandwidth;
use super::filter::FilterFunction;
use super::host::HostTable;
use super::link::{LinkModel, list_bandwidth_resolution_limits};
use super::link_trace::Trace;
use super::nat::{GatewayId, Nat};
use super::path_rules::{PathRules, PatternId};
use super::service::Routing;
use crate::rng::Rng;
use crate::timeline::{Clock, Timeline};
use relaysim_model::{HostId, Link, LinkTrace, check_bandwidth};
use std::net::IpAddr;
use std::panic::Location;

/// Lowers the resolution to the largest power of ten that exceeds none of the nonzero `limits_ns`.
pub(super) fn refine_resolution(clock: &mut Clock, limits_ns: impl IntoIterator<Item = u64>) {
    if let Some(exponent) = limits_ns.into_iter().filter_map(u64::checked_ilog10).min() {
        clock.resolution_ns = clock.resolution_ns.min(10_u64.pow(exponent));
    }
}

impl HostTable {
    fn check_service_member(&self, host: HostId) -> Result<(), String> {
        if self.is_behind_nat(host) && !self.get_settings(host).services.is_empty() {
            return Err(format!(
                "{} cannot be both behind a NAT gateway and a member of a service",
                self.get_host(host).name
            ));
        }
        Ok(())
    }

    pub(crate) fn find_added_host(&self, name: &str) -> Result<HostId, String> {
        self.find_host(name).ok_or_else(|| format!("no host named {name:?} has been added"))
    }

    pub(crate) fn set_buffer_size_limits(&mut self, pattern: &str, limits: [u32; 2]) -> Result<(), String> {
        for host in self.match_hosts(pattern)? {
            self.get_host_mut(host).buffer_size_limits = Some(limits);
        }
        Ok(())
    }

    pub(crate) fn set_host_bandwidth(
        &mut self,
        pattern: &str,
        bits_per_second: u64,
        queue_size: u32,
    ) -> Result<(), String> {
        check_bandwidth(bits_per_second)?;
        let bandwidth = Some(Bandwidth::new(bits_per_second.min(i64::MAX as u64), queue_size));
        for host in self.match_hosts(pattern)? {
            self.update_settings(host, |settings| settings.bandwidth = bandwidth);
        }
        Ok(())
    }

    /// Leaves `fraction` of the bandwidth of `host`, if that is limited, to other processes.
    pub(crate) fn reduce_host_bandwidth(&mut self, host: HostId, fraction: f64) {
        if fraction > 0.0 {
            self.update_settings(host, |settings| {
                settings.bandwidth = settings.bandwidth.map(|limit| limit.subtract_fraction(fraction))
            });
        }
    }
}

impl Network {
    fn intern_patterns<T>(
        &mut self,
        [sources, destinations]: &[String; 2],
        get_rules: fn(&mut Network) -> &mut PathRules<T>,
    ) -> Result<[PatternId; 2], String> {
        let mut intern_pattern = |pattern| match get_rules(self).find_pattern(pattern) {
            Some(pattern_id) => Ok(pattern_id),
            None => self.hosts.match_shared_hosts(pattern).map(|hosts| get_rules(self).add_pattern(pattern, hosts)),
        };
        Ok([intern_pattern(sources)?, intern_pattern(destinations)?])
    }

    /// Returns the primary addresses of the host `name`. If it has not been added, `location` has reserved them.
    pub(crate) fn reserve_initial_ips(
        &mut self,
        name: &str,
        location: &'static Location<'static>,
    ) -> Result<[IpAddr; 2], String> {
        let Some(host) = self.hosts.find_host(name) else {
            return self
                .resolver
                .reserve_host(name, location, || self.addresses.reserve_subnet_index())
                .map(get_subnet_ips);
        };
        let interface = self.hosts.get_interface(host);
        Ok([interface.ipv4, interface.ipv6].map(|address| self.addresses.get_ip(address)))
    }

    pub(crate) fn add_host_address(&mut self, timeline: &mut Timeline, name: &str, ip: IpAddr) -> Result<(), String> {
        let host = self.hosts.find_added_host(name)?;
        self.addresses.add_host_address(timeline, ip, host).map(drop)
    }

    /// Returns the `link_index` for [`Self::assign_link`]. Of the links that match a path, the last defined applies.
    pub(crate) fn define_link(&mut self, link: Link) -> Result<u32, String> {
        self.links.check_link(&link).map(|()| self.links.define_link(link))
    }

    pub(crate) fn add_link_trace(&mut self, trace: Trace) -> LinkTrace {
        self.links.traces.push(trace);
        LinkTrace::new(self.links.traces.len() as u32 - 1, trace.get_mean_rate())
    }

    pub(crate) fn assign_link(
        &mut self,
        patterns: &[String; 2],
        link_index: u32,
        is_one_way: bool,
    ) -> Result<(), String> {
        let [first, second] = self.intern_patterns(patterns, |network| &mut network.links.paths)?;
        self.links.paths.get_rules_mut(first).insert(second, link_index);
        if !is_one_way {
            self.links.paths.get_rules_mut(second).insert(first, link_index);
        }
        Ok(())
    }

    pub(crate) fn add_service_address(
        &mut self,
        timeline: &mut Timeline,
        ip: IpAddr,
        pattern: &str,
        routing: Routing,
    ) -> Result<(), String> {
        let (address, members) =
            (self.addresses.add_host_address(timeline, ip, HostId::NONE)?, self.hosts.match_hosts(pattern)?);
        for &host in &members {
            self.hosts.update_settings(host, |settings| settings.services.push(address));
            self.hosts.check_service_member(host)?;
        }
        self.services.add_service(address, members, routing);
        Ok(())
    }

    /// Returns the `gateway` for [`Self::assign_gateway`], and its public address.
    pub(crate) fn define_gateway(&mut self, timeline: &mut Timeline, nat: Nat) -> Result<(GatewayId, IpAddr), String> {
        nat.validate()?;
        let address = self.addresses.add_gateway_address(timeline)?;
        Ok((self.nat.add_gateway(nat, address), self.addresses.get_ip(address)))
    }

    pub(crate) fn assign_gateway(&mut self, pattern: &str, gateway: GatewayId) -> Result<(), String> {
        let hosts = self.hosts.match_shared_hosts(pattern)?;
        hosts.iter().try_for_each(|&host| {
            if self.hosts.get_interface_mut(host).gateway.replace(gateway).is_some() {
                return Err(format!("{} is already behind a NAT gateway", self.hosts.get_host(host).name));
            }
            let address = self.nat.add_private_host(
                gateway,
                host,
                Rng::from_name(self.hosts.get_interface(host).link_key, "nat"),
            );
            self.addresses.set_host(address, if hosts.len() == 1 { host } else { HostId::NONE });
            self.hosts.check_service_member(host)
        })
    }

    pub(crate) fn add_packet_filter(&mut self, patterns: &[String; 2], filter: FilterFunction) -> Result<(), String> {
        let patterns = self.intern_patterns(patterns, |network| &mut network.filters.paths)?;
        self.filters.add_filter(patterns, filter);
        Ok(())
    }

    /// Copies the final link and filter rules to the interfaces, and lowers the resolution to what the links need.
    pub(crate) fn apply_path_rules(&mut self, timeline: &mut Timeline) {
        for host in self.hosts.list_hosts() {
            self.hosts.get_interface_mut(host).link_class = self.links.paths.get_class(host);
            let has_filters = self.filters.is_source(host);
            self.hosts.update_settings(host, |settings| settings.has_filters = has_filters);
        }
        self.hosts.distribute_receive_offload();
        let members = Vec::from_iter(self.hosts.list_hosts().filter(|&host| self.hosts.is_service_member(host)));
        self.services.min_latency_ns = self.links.get_min_outbound_latency_ns(&members, self.hosts.states.len());
        self.nat.set_assignment_delays(|hosts| self.links.get_min_outbound_latency_ns(hosts, self.hosts.states.len()));
        let list_links = || self.links.list_defined_models();
        refine_resolution(&mut timeline.clock, list_links().flat_map(LinkModel::list_resolution_limits));
        let min_latency_ns = list_links().map(LinkModel::get_reference_latency_ns).min().unwrap_or_default();
        for bandwidth in self.hosts.states.iter().filter_map(|host| host.settings.bandwidth) {
            refine_resolution(&mut timeline.clock, list_bandwidth_resolution_limits(bandwidth, min_latency_ns));
        }
    }
}
