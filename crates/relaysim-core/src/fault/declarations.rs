//! The faults and profiles that the set-up function has added, each with the location of its call.

use super::context::FaultContext;
use super::injector::FaultInjector;
use super::profile::FaultProfile;
use crate::duration::to_nanoseconds;
use relaysim_model::{FaultSchedule, ScheduledFault, Trigger, TriggerEvent};
use std::panic::Location;
use std::time::Duration;

/// Why a fault or a profile is invalid, and its location unless it is part of a replacement schedule.
type Rejection = (Option<&'static Location<'static>>, String);

#[derive(Default)]
pub(crate) struct FaultDeclarations {
    pub(crate) faults: Vec<(&'static Location<'static>, ScheduledFault)>,
    pub(crate) profiles: Vec<(&'static Location<'static>, FaultProfile)>,
    pub(crate) optional_events: Vec<TriggerEvent>,
}

impl FaultDeclarations {
    pub(crate) fn add_fault(
        &mut self,
        location: &'static Location<'static>,
        fault: ScheduledFault,
    ) -> Result<(), String> {
        if self.faults.len() == FaultSchedule::MAX_FAULT_COUNT {
            return Err(format!(
                "the test schedules more than {} faults; use longer faults or patterns of hosts, or model a recorded \
                 link with a packet filter",
                FaultSchedule::MAX_FAULT_COUNT
            ));
        }
        self.faults.push((location, fault));
        Ok(())
    }

    /// Lists each trigger with the time from which it counts events. The profiles must be valid for the run's `timeout`.
    pub(super) fn list_triggers(
        &self,
        timeout: Duration,
    ) -> impl Iterator<Item = (&'static Location<'static>, Duration, Trigger)> {
        let fault_triggers =
            self.faults.iter().filter_map(|(location, fault)| Some((*location, fault.at, fault.trigger.clone()?)));
        fault_triggers.chain(self.profiles.iter().flat_map(move |(location, profile)| {
            let (start_time, end_time) = profile.get_window(timeout).into_inner();
            (profile.triggers.iter())
                .map(move |trigger| (*location, start_time, Trigger { deadline: Some(end_time), ..trigger.clone() }))
        }))
    }

    /// Passes the faults, or `replacement_schedule`, to `injector`. `timeout` is that of the run.
    ///
    /// Call it on the side heap, so that a run with its own saved schedule has the same addresses.
    pub(crate) fn install_faults(
        &self,
        injector: &mut FaultInjector,
        context: &mut FaultContext<'_>,
        timeout: Duration,
        replacement_schedule: Option<FaultSchedule>,
    ) -> Result<(), Rejection> {
        let topology = context.get_topology();
        for (location, scheduled) in &self.faults {
            topology.check_fault(scheduled).map_err(|message| (Some(*location), message))?;
        }
        let plans =
            self.draw_fault_plans(&topology, timeout).map_err(|(location, message)| (Some(location), message))?;
        let window_end = self.profiles.iter().map(|(_, profile)| *profile.get_window(timeout).end()).max();
        injector.window_end_tick = context.timeline.clock.round_up_to_tick(window_end.map_or(0, to_nanoseconds));
        self.install_expectations(injector, context, timeout, replacement_schedule.as_ref());
        injector.has_replacement_schedule = replacement_schedule.is_some();
        let (schedule, plans) = match replacement_schedule {
            Some(schedule) => (schedule, Vec::new()),
            None => {
                let mut faults: Vec<_> = self.faults.iter().map(|(_, fault)| fault.clone()).collect();
                faults.sort_by_key(|fault| fault.at);
                (FaultSchedule { faults }, plans)
            }
        };
        injector.install_faults(context, schedule, plans).map_err(|message| (None, message))
    }
}
