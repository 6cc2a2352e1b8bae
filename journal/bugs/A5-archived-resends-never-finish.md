# A5. A resent batch of archived transfers stayed `unknown`

- **Found by:** a model tester with a record of requests.
- **Showed as:** With 100 ms per GET, 35 of 50 stayed `unknown` however often they were resent.
- **Cause:** One job read all their segments in turn, outlasted the 4 s timeout, and its result was dropped.
- **Fix:** After a slow job, archive jobs are sized to take about 1 s. A small fixed size was rejected, since ids that share pages would then repeat their reads.
- **Cost:** The first attempt in a term can still time out.
- **Test:** `a_resend_makes_progress_although_its_archive_job_outlasted_the_timeout`.
