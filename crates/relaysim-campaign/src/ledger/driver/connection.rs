//! A `PgConnection` that sends no `extra_float_digits`.

use super::Postgresql;
use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use sqlx::any::{AnyArguments, AnyConnectOptions, AnyQueryResult, AnyRow, AnyStatement, AnyTypeInfo};
use sqlx::migrate::Migrate;
use sqlx::postgres::{PgConnectOptions, PgConnection};
use sqlx::{ConnectOptions, Connection, Either, Error, Result, SqlStr, Transaction};
use sqlx_core::Url;
use sqlx_core::any::AnyConnectionBackend;
use sqlx_core::transaction::TransactionManager;
use std::str::FromStr;
use std::time::Duration;
use tracing::log::LevelFilter;

#[derive(Clone, Debug)]
pub(super) struct PostgresqlOptions(PgConnectOptions);

impl TryFrom<&AnyConnectOptions> for PostgresqlOptions {
    type Error = Error;

    fn try_from(options: &AnyConnectOptions) -> Result<Self> {
        options.try_into().map(Self)
    }
}

impl FromStr for PostgresqlOptions {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self> {
        url.parse().map(Self)
    }
}

impl ConnectOptions for PostgresqlOptions {
    type Connection = PostgresqlConnection;

    fn from_url(url: &Url) -> Result<Self> {
        PgConnectOptions::from_url(url).map(Self)
    }

    async fn connect(&self) -> Result<PostgresqlConnection> {
        self.0.clone().extra_float_digits(None).connect().await.map(PostgresqlConnection)
    }

    fn log_statements(self, level: LevelFilter) -> Self {
        Self(self.0.log_statements(level))
    }

    fn log_slow_statements(self, level: LevelFilter, duration: Duration) -> Self {
        Self(self.0.log_slow_statements(level, duration))
    }
}

#[derive(Debug)]
pub(super) struct PostgresqlConnection(PgConnection);

/// Implements each method of `$trait` with that of the inner connection.
macro_rules! delegate_methods {
    ($trait:ident, $(fn $name:ident(&$($mutability:ident)?; $($parameter:ident: $type:ty),*) -> $result:ty;)*) => {$(
        fn $name(&$($mutability)? self, $($parameter: $type),*) -> $result {
            $trait::$name(&$($mutability)? self.0, $($parameter),*)
        }
    )*};
}

impl Connection for PostgresqlConnection {
    type Database = Postgresql;
    type Options = PostgresqlOptions;

    delegate_methods! {
        Connection,
        fn ping(&mut;) -> impl Future<Output = Result<()>> + Send + '_;
        fn shrink_buffers(&mut;) -> ();
        fn flush(&mut;) -> impl Future<Output = Result<()>> + Send + '_;
        fn should_flush(&;) -> bool;
    }

    fn close(self) -> impl Future<Output = Result<()>> + Send + 'static {
        self.0.close()
    }

    fn close_hard(self) -> impl Future<Output = Result<()>> + Send + 'static {
        self.0.close_hard()
    }

    fn begin(&mut self) -> impl Future<Output = Result<Transaction<'_, Postgresql>>> + Send + '_ {
        Transaction::begin(self, None)
    }
}

impl TransactionManager for PostgresqlConnection {
    type Database = Postgresql;

    fn begin(connection: &mut Self, statement: Option<SqlStr>) -> impl Future<Output = Result<()>> + Send + '_ {
        AnyConnectionBackend::begin(connection, statement)
    }

    fn commit(connection: &mut Self) -> impl Future<Output = Result<()>> + Send + '_ {
        connection.0.commit()
    }

    fn rollback(connection: &mut Self) -> impl Future<Output = Result<()>> + Send + '_ {
        connection.0.rollback()
    }

    fn start_rollback(connection: &mut Self) {
        connection.0.start_rollback();
    }

    fn get_transaction_depth(connection: &Self) -> usize {
        connection.0.get_transaction_depth()
    }
}

impl AnyConnectionBackend for PostgresqlConnection {
    delegate_methods! {
        AnyConnectionBackend,
        fn name(&;) -> &str;
        fn ping(&mut;) -> BoxFuture<'_, Result<()>>;
        fn begin(&mut; statement: Option<SqlStr>) -> BoxFuture<'_, Result<()>>;
        fn commit(&mut;) -> BoxFuture<'_, Result<()>>;
        fn rollback(&mut;) -> BoxFuture<'_, Result<()>>;
        fn start_rollback(&mut;) -> ();
        fn get_transaction_depth(&;) -> usize;
        fn shrink_buffers(&mut;) -> ();
        fn flush(&mut;) -> BoxFuture<'_, Result<()>>;
        fn should_flush(&;) -> bool;
        fn as_migrate(&mut;) -> Result<&mut (dyn Migrate + Send + 'static)>;
        fn fetch_many(&mut; sql: SqlStr, is_persistent: bool, arguments: Option<AnyArguments>)
            -> BoxStream<'_, Result<Either<AnyQueryResult, AnyRow>>>;
        fn fetch_optional(&mut; sql: SqlStr, is_persistent: bool, arguments: Option<AnyArguments>)
            -> BoxFuture<'_, Result<Option<AnyRow>>>;
    }

    fn close(self: Box<Self>) -> BoxFuture<'static, Result<()>> {
        Box::pin(self.0.close())
    }

    fn close_hard(self: Box<Self>) -> BoxFuture<'static, Result<()>> {
        Box::pin(self.0.close_hard())
    }

    fn prepare_with<'c, 'q: 'c>(
        &'c mut self,
        sql: SqlStr,
        types: &[AnyTypeInfo],
    ) -> BoxFuture<'c, Result<AnyStatement>> {
        self.0.prepare_with(sql, types)
    }
}
