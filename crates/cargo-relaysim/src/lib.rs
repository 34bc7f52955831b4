//! The command line of relaysim.
