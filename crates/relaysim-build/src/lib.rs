//! The shadow build that compiles a workspace against relaysim's facades.
