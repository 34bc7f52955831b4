//! What outlives a server's process.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;

use crate::redis::database::Database;
use crate::redis::notifications::KeyEvent;

pub(super) const DATABASE_COUNT: usize = 16;

/// The default `save` setting: a snapshot is due after each time if there are that many changes.
const DEFAULT_SAVE_POINTS: [(Duration, u64); 3] =
    [(Duration::from_secs(3600), 1), (Duration::from_secs(300), 100), (Duration::from_secs(60), 10_000)];

/// What a restart or a power loss keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Persistence {
    /// Nothing, as in a container without a volume.
    #[default]
    None,
    /// The last snapshot. `SAVE`, `BGSAVE`, `SIGTERM`, `SIGINT` and the default save points of Redis write one.
    Snapshots,
    /// As `Snapshots`, with one save point: this interval and one change.
    SnapshotsEvery(Duration),
    /// Every executed command, as with `appendonly yes` and `appendfsync always`.
    AppendOnly,
}

/// All databases. Clones share them.
#[derive(Clone, Default)]
pub(in crate::redis) struct Storage(Rc<RefCell<[Database; DATABASE_COUNT]>>);

impl Storage {
    /// Returns the databases of a new process whose saved data is `self`.
    pub(super) fn load(self, persistence: Persistence, now_ms: i64) -> (Self, Option<Snapshots>) {
        let save_points = match persistence {
            Persistence::None => return (Self::default(), None),
            Persistence::AppendOnly => return (self, None),
            Persistence::Snapshots => DEFAULT_SAVE_POINTS.into(),
            Persistence::SnapshotsEvery(interval) => vec![(interval, 1)],
        };
        let databases = Self(Rc::new((*self.0).clone()));
        (databases, Some(Snapshots { saved_data: self, save_points, last_save_ms: now_ms, change_count: 0 }))
    }

    pub(super) fn borrow_mut(&self) -> RefMut<'_, [Database; DATABASE_COUNT]> {
        self.0.borrow_mut()
    }

    /// Returns the unpublished events, each with the index of its database.
    pub(super) fn take_events(&self) -> Vec<(usize, KeyEvent)> {
        let mut databases = self.borrow_mut();
        let indexed_databases = databases.iter_mut().enumerate();
        indexed_databases
            .flat_map(|(index, database)| database.events.drain(..).map(move |event| (index, event)))
            .collect()
    }
}

pub(super) struct Snapshots {
    saved_data: Storage,
    save_points: Vec<(Duration, u64)>,
    last_save_ms: i64,
    change_count: u64,
}

impl Snapshots {
    pub fn count_change(&mut self) {
        self.change_count += 1;
    }

    pub fn is_due(&self, now_ms: i64) -> bool {
        let elapsed = Duration::from_millis((now_ms - self.last_save_ms).try_into().unwrap_or(0));
        self.save_points.iter().any(|&(interval, change_count)| elapsed > interval && self.change_count >= change_count)
    }

    pub fn save(&mut self, databases: &Storage, now_ms: i64) {
        *self.saved_data.borrow_mut() = databases.borrow_mut().clone();
        (self.last_save_ms, self.change_count) = (now_ms, 0);
    }
}
