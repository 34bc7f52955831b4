# `explain` called a passing run a failure

**Found by** an independent test of the web pages: the page of a bundle from `--save-bundles` said "failure at 60.001s". A review had
found that `-o page.htm` wrote text.

**Cause and fix.** The headings were constant. They now say "end" for a pass, and the page shows its `PASS` line. `htm` is an alias of
`html`, as for `--report`. A run without a poll no longer says that its path begins earlier, which has no test. None of this has a cost.

**Test.** `debugging::explain::page_of_a_passing_run_names_no_failure`.
