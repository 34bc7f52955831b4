# A build of eed4887 ignored `fatal` and `only`

**Found by** an independent test of upgrades: 100 of 100 seeds passed that fail with a current build.

**Cause.** Both keys were added under the same protocol version, and serde skips unknown fields. A comparison of the two releases'
requests found no third such key in a schedule; an unknown kind of fault is an error.

**Fix.** `run` refuses such a schedule for a build without a description, which only that release made. A new frame tag would also
have been refused by the builds of 361c2d8, which know both keys. It costs nothing.

**Test.** `causes::older_build_refuses_the_schedule_keys_that_it_would_ignore`.
