# `shrink` overwrote the export of another run

**Found by** an independent test of the debugging commands: `shrink --output incident.toml` replaced an unrelated `incident.bundle`.

**Cause.** Any file beside an existing schedule counted as the result of an earlier `shrink`.

**Fix.** The bundle is replaced only if the schedule file is what `shrink` writes for it: a command with the bundle's seed,
and then the bundle's faults. Equal faults alone would not do, because the bundle of `run --schedule incident.toml` has them too.
The build is now archived before the bundle is written, so a full disk leaves no bundle without its build.

**A regression.** An independent test of the tutorial found a 46 MB copy of the build beside each result. In the new order, the search for an
existing build resolved the path of a bundle that did not exist yet. It now starts at the nearest ancestor that does
(`a_bundle_finds_its_build_after_the_output_directory_moves`).

**Cost.** After the schedule was edited by hand, the old bundle must be deleted first.

**Test.** `debugging::shrink::only_the_result_of_an_earlier_shrink_is_replaced`.
