# The simulator's own borrows failed correct tests

Found by the independent test of fault injection, each in 100 of 100 seeds.

**Nested `HostState::read_value` calls were a `deadlock`.** One mutex covered all hosts during the closure. Each host's value
now has a read-write lock, so even two reads of one host nest, and an update inside another access of that value is a usage
error. A mutex per host would have been safe code, but fails the natural loop over all pairs of hosts.
Test: `invariants::reads_of_a_host_state_can_be_nested`, which hung before.

**A restart while the closure of `add_host` blocked was the panic `RefCell already borrowed`.** A kill leaks blocked frames,
and with them the guard. Those frames never resume, so the cell is now an `UnsafeCell`.
Test: `races::host_restarts_while_its_closure_blocks`.

Neither fix has a cost beyond one allocation per host and incarnation.
