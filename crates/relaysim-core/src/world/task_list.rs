//! Lists the live tasks, with what they wait for.

use super::World;
use crate::executor::{IncarnationId, TaskWaits};
use relaysim_model::TaskDescription;

impl World {
    /// The clients' tasks come first.
    pub(super) fn describe_tasks(&self) -> impl Iterator<Item = TaskDescription> {
        let mut waits = TaskWaits::default();
        self.hosts.collect_waits(&mut waits);
        self.network.collect_waits(&mut waits);
        self.executor.collect_waits(&self.timeline, &mut waits);
        let hosts = self.hosts.iter().filter(|host| host.incarnation != IncarnationId::NONE);
        let (clients, servers): (Vec<_>, Vec<_>) = hosts.partition(|host| host.is_client);
        let tasks = clients.into_iter().chain(servers).flat_map(|host| self.executor.list_tasks(host.incarnation));
        tasks.map(move |task| TaskDescription {
            waits: waits.take_waits(task),
            ..self.hosts.describe_task(&self.executor, task)
        })
    }

    /// Lists the tasks once, if the requested time is earlier than `next_time_ns`, before which no event is left.
    #[inline]
    pub(crate) fn report_tasks_before(&mut self, next_time_ns: u64) {
        if self.timeline.trace.observation.task_listing.is_some_and(|(time_ns, _)| next_time_ns > time_ns) {
            self.report_tasks();
            self.timeline.trace.observation.task_listing = None;
        }
    }

    /// Calls the hook of `Observation::task_listing`, if there is one.
    #[cold]
    pub(super) fn report_tasks(&self) {
        if let Some((_, on_tasks)) = self.timeline.trace.observation.task_listing {
            self.hooks.call_on_side_heap(|| on_tasks(self.describe_tasks().collect()));
        }
    }
}
