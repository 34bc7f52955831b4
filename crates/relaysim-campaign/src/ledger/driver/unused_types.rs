//! The associated types that `Database` requires. `Any` has its own rows, arguments and statements, and uses none.

use super::Postgresql;
use sqlx::error::BoxDynError;
use sqlx::postgres::PgTypeInfo;
use sqlx::{Arguments, Column, ColumnIndex, Either, Encode, Result, Row, SqlStr, Statement, Type, Value, ValueRef};
use std::borrow::Cow;

#[derive(Clone, Debug, Default)]
pub(super) struct Unused;

macro_rules! implement_unreachable {
    ($(impl $trait:ty { $(fn $name:ident $([$($generics:tt)*])? ($($parameters:tt)*) -> $result:ty;)* $(@$extra:item)? })*) => {$(
        impl $trait for Unused {
            type Database = Postgresql;
            $(fn $name $(<$($generics)*>)? ($($parameters)*) -> $result {
                unreachable!("`Any` only connects through this database")
            })*
            $($extra)?
        }
    )*};
}

implement_unreachable! {
    impl Row {
        fn columns(&self) -> &[Self];
        fn try_get_raw[I: ColumnIndex<Self>](&self, _: I) -> Result<Self>;
    }
    impl Column {
        fn ordinal(&self) -> usize;
        fn name(&self) -> &str;
        fn type_info(&self) -> &PgTypeInfo;
    }
    impl Value {
        fn as_ref(&self) -> Self;
        fn type_info(&self) -> Cow<'_, PgTypeInfo>;
        fn is_null(&self) -> bool;
    }
    impl ValueRef<'_> {
        fn to_owned(&self) -> Self;
        fn type_info(&self) -> Cow<'_, PgTypeInfo>;
        fn is_null(&self) -> bool;
    }
    impl Arguments {
        fn reserve(&mut self, _: usize, _: usize) -> ();
        fn add['t, T: Encode<'t, Postgresql> + Type<Postgresql>](&mut self, _: T) -> Result<(), BoxDynError>;
        fn len(&self) -> usize;
    }
    impl Statement {
        fn into_sql(self) -> SqlStr;
        fn sql(&self) -> &SqlStr;
        fn parameters(&self) -> Option<Either<&[PgTypeInfo], usize>>;
        fn columns(&self) -> &[Self];
        @sqlx_core::impl_statement_query!(Self);
    }
}
