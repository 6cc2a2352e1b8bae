# CT5. Calls with short deadlines never left a silent node

- **Found by:** a model.
- **Showed as:** Under `asyncio.timeout(1)`, every call to a paused node timed out, for as long as it was paused. So did TypeScript's followers with a signal.
- **Cause:** Only a call that still waited applied the watchdog's verdict.
- **Fix:** A check applies its own verdict, and a cancelled request starts one. Long polls are checked during their wait too.
- **Cost:** A client with an open long poll sends up to two probes per second.
- **Test:** `test_calls_with_short_deadlines_leave_a_silent_node` in the clients' shared suite.
