//! The ledger, coordinator and worker of relaysim campaigns.
