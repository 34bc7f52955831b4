//! The fixed-size encoding of a trace event, which is also the input of the trace hash.

use crate::{AddressId, DropReason, Endpoint, HostId, Protocol, SiteId, TaskId};
use serde::{Deserialize, Serialize};

/// An encoded [`TraceEvent`](crate::TraceEvent): bit fields packed from the least significant bit of word 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceRecord(pub [u64; 4]);

impl TraceRecord {
    /// Returns the event's virtual time without decoding the other fields.
    #[inline]
    pub fn get_time_ns(&self) -> u64 {
        self.0[0]
    }
}

/// A bit position in a record. Widths are constants, so inlining reduces each access to shifts.
pub(crate) struct BitCursor {
    pub(crate) record: TraceRecord,
    offset: usize,
}

impl BitCursor {
    #[inline(always)]
    pub(crate) fn new(record: TraceRecord) -> Self {
        Self { record, offset: 0 }
    }

    #[inline(always)]
    pub(crate) fn write_field(&mut self, field: impl BitField, width: usize) {
        let bits = field.to_bits() & (u64::MAX >> (64 - width));
        let (word, shift) = (self.offset / 64, self.offset % 64);
        self.record.0[word] |= bits << shift;
        if shift + width > 64 {
            self.record.0[word + 1] |= bits >> (64 - shift);
        }
        self.offset += width;
    }

    #[inline(always)]
    pub(crate) fn read_field<T: BitField>(&mut self, width: usize) -> Option<T> {
        let (word, shift) = (self.offset / 64, self.offset % 64);
        let mut bits = self.record.0[word] >> shift;
        if shift + width > 64 {
            bits |= self.record.0[word + 1] << (64 - shift);
        }
        self.offset += width;
        T::from_bits(bits & (u64::MAX >> (64 - width)))
    }
}

/// A value that a record stores in at most 64 bits.
pub(crate) trait BitField: Sized {
    fn to_bits(self) -> u64;
    fn from_bits(bits: u64) -> Option<Self>;
}

macro_rules! implement_bit_field {
    ($($type:ty: |$value:ident| $encode:expr, |$bits:ident| $decode:expr;)*) => {$(
        impl BitField for $type {
            #[inline(always)]
            fn to_bits(self) -> u64 {
                let $value = self;
                $encode
            }

            #[inline(always)]
            fn from_bits($bits: u64) -> Option<Self> {
                $decode
            }
        }
    )*};
}

implement_bit_field! {
    u64: |value| value, |bits| Some(bits);
    i64: |value| value as u64, |bits| Some(bits as i64);
    u32: |value| value.into(), |bits| Some(bits as u32);
    u16: |value| value.into(), |bits| Some(bits as u16);
    HostId: |value| value.0.into(), |bits| Some(HostId(bits as u32));
    SiteId: |value| value.0.into(), |bits| Some(SiteId(bits as u32));
    AddressId: |value| value.0.into(), |bits| Some(AddressId(bits as u32));
    TaskId: |value| value.0, |bits| Some(TaskId(bits));
    Protocol: |value| value as u64, |bits| Protocol::from_repr(bits as u8);
    DropReason: |value| value as u64, |bits| DropReason::from_repr(bits as u8);
    Endpoint: |value| u64::from(value.address.0) << 16 | u64::from(value.port),
        |bits| Some(Endpoint { address: AddressId((bits >> 16) as u32), port: bits as u16 });
}
