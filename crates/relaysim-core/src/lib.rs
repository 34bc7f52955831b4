//! The executor, virtual clocks and packet network of relaysim.
