//! The test attribute of relaysim.
