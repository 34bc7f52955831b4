# `replay` and `trace` mishandled three output errors

**Found by** an independent test of the debugging commands.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `replay EXPORT` with a full `TMPDIR` exited with 2, as for a corrupt file | Every error of opening a build was a usage error | A write error exits with 4 |
| `replay > /dev/full` exited with 0 and no message | Every error of the last write was ignored, for the sake of `head` | Only a broken pipe is |
| After `trace B --output B.trace`, `explain B` failed | That is the name of the bundle's saved trace | `--output` refuses it |

They cost nothing.

**Tests.** `replay_that_cannot_write_its_build_or_its_result_is_an_infrastructure_error` and `invalid_selection_names_its_cause`.
