//! The drivers behind sqlx's `Any` database.
//!
//! sqlx's own driver for PostgreSQL always sends the startup parameter `extra_float_digits`, which PgBouncer refuses by
//! default. Only `PgConnectOptions` can omit it, and only a `Database` of our own can pass those options to `Any`.

mod connection;
mod unused_types;

use connection::PostgresqlConnection;
use sqlx::{Database, Postgres};
use sqlx_core::any::driver::AnyDriver;
use std::sync::Once;
use unused_types::Unused;

/// Must precede the first connection of `Any`.
pub(super) fn install_drivers() {
    static DRIVERS: [AnyDriver; 2] = [sqlx::sqlite::any::DRIVER, AnyDriver::without_migrate::<Postgresql>()];
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| sqlx::any::install_drivers(&DRIVERS).expect("no other code installs drivers"));
}

#[derive(Debug)]
struct Postgresql;

impl Database for Postgresql {
    type Connection = PostgresqlConnection;
    type TransactionManager = PostgresqlConnection;
    type Row = Unused;
    type QueryResult = ();
    type Column = Unused;
    type TypeInfo = <Postgres as Database>::TypeInfo;
    type Value = Unused;
    type ValueRef<'r> = Unused;
    type Arguments = Unused;
    type ArgumentBuffer = ();
    type Statement = Unused;

    const NAME: &'static str = Postgres::NAME;
    const URL_SCHEMES: &'static [&'static str] = Postgres::URL_SCHEMES;
}
