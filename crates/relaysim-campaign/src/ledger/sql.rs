//! Column encodings and multi-row statements.

use super::WriteTransaction;
use crate::CampaignError;
use itertools::Itertools;

use serde::de::DeserializeOwned;
use sqlx::any::{AnyArguments, AnyRow};
use sqlx::{Any, AssertSqlSafe, Row};

/// SQLite resolves each `$N` by a linear search, so the time to prepare a statement is quadratic in its rows.
const MAX_ROWS_PER_INSERT: usize = 64;

pub(super) type Query = sqlx::query::Query<'static, Any, AnyArguments>;

/// Implements `FromRow` by reading each field in `columns` from the column of that name. `as` names a field's newtype.
///
/// sqlx's derive macro links the drivers, so it would compile them, TLS and SQLite a second time (journal/installation.md).
macro_rules! implement_from_row {
    ($record:ty { columns: [$($column:ident $(as $newtype:ident)?),+] $(, defaults: [$($field:ident),+])? $(,)? }) => {
        impl sqlx::FromRow<'_, sqlx::any::AnyRow> for $record {
            fn from_row(row: &sqlx::any::AnyRow) -> sqlx::Result<Self> {
                Ok(Self {
                    $($column: $($newtype)?(sqlx::Row::try_get(row, stringify!($column))?),)+
                    $($($field: Default::default(),)+)?
                })
            }
        }
    };
}
pub(super) use implement_from_row;

/// Encodes `seed` so that text order equals numeric order.
pub(super) fn encode_seed(seed: u64) -> String {
    format!("{seed:020}")
}

pub(super) fn decode_seed(text: &str) -> Result<u64, CampaignError> {
    text.parse().map_err(|_| CampaignError::InvalidSeed(text.to_owned()))
}

/// Replaces the only character that PostgreSQL rejects in a `TEXT` value.
pub(super) fn encode_text(text: &str) -> String {
    text.replace('\0', "\u{fffd}")
}

/// Decodes a column of JSON, in which `NULL` stands for JSON's `null`.
pub(super) fn get_json<T: DeserializeOwned>(row: &AnyRow, column: &str) -> Result<T, CampaignError> {
    Ok(serde_json::from_str(row.try_get::<Option<String>, _>(column)?.as_deref().unwrap_or("null"))?)
}

impl WriteTransaction {
    /// Inserts or replaces `rows`. The first `key_column_count` of `columns` are the primary key.
    pub(super) async fn upsert_rows<T>(
        &mut self,
        table: &'static str,
        columns: &'static str,
        key_column_count: usize,
        rows: &[T],
        bind_row: impl Fn(Query, &T) -> Result<Query, CampaignError>,
    ) -> Result<(), CampaignError> {
        let key = columns.split(", ").take(key_column_count).join(",");
        let assignments =
            columns.split(", ").skip(key_column_count).map(|name| format!("{name} = excluded.{name}")).join(",");
        self.insert_rows(table, columns, &format!("ON CONFLICT ({key}) DO UPDATE SET {assignments}"), rows, bind_row)
            .await
    }

    /// Inserts `rows` into `table` with few round trips. `bind_row` binds one value for each of `columns`.
    pub(super) async fn insert_rows<T>(
        &mut self,
        table: &'static str,
        columns: &'static str,
        conflict_clause: &str,
        rows: &[T],
        bind_row: impl Fn(Query, &T) -> Result<Query, CampaignError>,
    ) -> Result<(), CampaignError> {
        let column_count = columns.split(',').count();
        for chunk in rows.chunks(MAX_ROWS_PER_INSERT) {
            let values = (0..chunk.len())
                .map(|row| (1..=column_count).map(|column| format!("${}", row * column_count + column)).join(","))
                .join("),(");
            let sql = format!("INSERT INTO {table} ({columns}) VALUES ({values}) {conflict_clause}");
            let query = chunk.iter().try_fold(sqlx::query(AssertSqlSafe(sql)), &bind_row)?;
            query.execute(&mut *self.connection).await?;
        }
        Ok(())
    }
}
