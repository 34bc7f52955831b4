# A page's rate counted resumed verdicts and idle time

**Found by** an independent test of the web pages: after widening a range, it said 393 seeds/s instead of 10.

**Cause.** The first window started at the submission, with 0 verdicts.

**Fix.** The ledger stores the time and the verdict count of each submission's last request, and no window starts earlier. That costs two columns.

**Test.** `farm::retention::rate_of_a_widened_campaign_omits_the_resumed_verdicts`.
