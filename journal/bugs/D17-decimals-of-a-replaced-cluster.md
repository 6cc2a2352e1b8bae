# D17. The page kept a replaced cluster's decimals

Found by a model tester of the dashboard, in Chromium.

**Symptom.** Amounts were 100 times off after another cluster took over the address.

**Cause.** The page reloaded the configuration only when the map version changed.

**Fix.** `/v1/status` has the `cluster_id`, and the page signs out when it changes. Reloading only the configuration
would leave the old cluster's results and charts.

**Cost.** A restore at the same address asks for the token again.

**Test.** `test_replaced_cluster_discards_the_page` in `python/tests/test_dashboard.py`.
