# Reproductions that need another setup in 0.4.0

The scripts that showed the bugs of earlier releases are not part of the project. Of the 115, four depend on behavior that 0.4.0 replaces on purpose, as does
the external promise checker. A second model read each edit but N68's, and found it as strict.

| Script | What changed | Edit |
|---|---|---|
| N83 | A recovered shard refuses pending payroll rows until they are released | After the lost nodes are healthy again, add `require_success(cluster.run_cli("cluster", "release-payroll"))`. |
| N72 | The same. The original passes on that refusal alone, and no longer reaches the guard that it tests. | The same line, at the same step |
| R3 | The revocation of an admin token is pending while a node is down | The setup required exit code 0 from `token revoke`. It now repeats that with `--json --timeout 3` for up to 30 s, and requires exit code 3 or 4 until `pending_shards` is `[]` and `pending_nodes` is `[2]`. |
| N68, only with `--replace` | A recovered clone at a live address stops its shards. The original takes the unanswered lookup for a lost payment. | 3 s after the clone's start, look the payment up on each node, and fail on a 404. Then run `cluster recover-shard --all --node 0 --accept-data-loss`. The payment must be found, as before, and the cluster must now be healthy too. |
| `check_promises.py`, PR14 | As N83 | In `finish_record`, run `cluster release-payroll` if the record has a loss window, and fail PR14 if that fails. With `--payroll-rejections`, first call `set_frozen(payer, False, timeout_s=15)` for each payroll payer, since a fault can fail or lose the last unfreeze. |

`check_promises.py` also knows no `repayment` event, so it reports a run in which a rewind causes a shortfall. It was not adapted to that.

## Restores with a reboot

The scripts restore a node's files but keep its runtime record, which exposes the restore by itself. N2, N3, N67, R1, both R6 and R7 also pass if each node has its own
`BURSA_RUNTIME_DIR`, and `restore_states` deletes it.

## N73's setup error

N73 once stopped with "expected no bid of VOID_BID to lose the auction". Its 65 bids need four auctions in a row, each with the window that the destination grants at its seal.
Pausing the destination's leader for about 0.3 s gives the same error: in 2 of 2 runs on 0.3.0, and in 1 of 12 on 0.4.0, with various times of the pause. The remaining bids then
get `retry_later`, one `congested` and the others `fee_too_low`, which fits an auction that had no window. The script depends on timing, and is unchanged. No log of the original failure was found.

## Required versions in 0.5.0

A write without its version now gets 428, which fails the setup of the scripts that send one through their own `http.client` or `urllib` call: N17, N18, N33, Y3, AN3, AN6,
HL5, PY4, PY10, PY17, PY20, EX2 to EX7, EX15, EX16 and `check_promises.py`. No script was edited. They run with a `sitecustomize.py` that wraps `HTTPConnection.request` to
remember the request, and adds this to `getresponse`. It is off for AN5, PY5 and PY6, which test the 428 itself.

```python
if response.status == 428:
    problem = json.loads(response.read())
    url += f"{'&' if '?' in url else '?'}{problem['field']}={problem['current_version']}"
    send_request(connection, method, url, *arguments, **options)
    response = get_response(connection)
```

A second model read the wrapper and the scripts' uses of it, and ran nothing. It leaves each check untouched: it acts only on a 428, repeats the request once, and returns
that answer whatever it is. The scripts that delay a write on purpose either have its version (AN8) or are exempt. The Python client does not use `http.client`, so the wrapper cannot hide
a version that the client omits.

## TC3

Its setup pays a transfer and a posting under one id, which now conflict. The copy creates them with 0.4.0, and runs the new binary from the restart on. The check is the same. It fails on 0.4.0, and passes on 0.5.0.

```diff
-    cluster = workspace.create_cluster(shards=1, accounts=1000, balance=10**9, block_interval_ms=100)
+    cluster = workspace.create_cluster(shards=1, accounts=1000, balance=10**9, block_interval_ms=100, binary=os.environ["BURSA_BINARY_DEFD1AAD"])
     cluster.stop_all_nodes()
+    cluster.binary = workspace.binary
```

A second model compared the copy with the original, and ran nothing. The check is untouched, and the refund that it judges runs on the new binary. The index is now one that 0.4.0 wrote.

## EX15

Its uploads have no `revision`, so they now wait for the 428's current one and never reach the permits. The original passes without the fix. The copy fails without it, and passes with it. The check is the same.

```diff
-f"{draft_path}/rows/{page}"
+f"{draft_path}/rows/{page}?revision=1"
```

A second model compared the copy with the original, and ran nothing. That line is the only difference, and the check is untouched.

## EX11

It writes HTTP/2 frames itself, so the wrapper above adds no `revision`. The check is the same. The copy fails before the fix, and passes after it.

```diff
-    require_setup(send_puts(cluster.get_port(0), cluster.token, [(PAYROLL_PATH, terms.encode())]) == (1, 1), "an open draft")
-    pages = [(f"{PAYROLL_PATH}/rows/{page_index}", create_page(page_index)) for page_index in range(PAGE_COUNT)]
+    require_setup(send_puts(cluster.get_port(0), cluster.token, [(f"{PAYROLL_PATH}?revision=0", terms.encode())]) == (1, 1), "an open draft")
+    revision = cluster.require_response(PAYROLL_PATH)["revision"]
+    pages = [(f"{PAYROLL_PATH}/rows/{page_index}?revision={revision}", create_page(page_index)) for page_index in range(PAGE_COUNT)]
```

A second model compared the copy with the original, and ran nothing. The pages and their concurrency are the same, and the check is untouched.

## OP6

Its first `resend` now [restores the external id](restored-keys.md), so the move of the balance would go from the account to itself. The copy creates the second account first. The check is the same.

```diff
+    cluster.require_response("/v1/accounts", key)
     require_success(resend_rows())
```

A second model compared the copy with the original, and ran nothing. The second account exists as before, and the check is untouched.
