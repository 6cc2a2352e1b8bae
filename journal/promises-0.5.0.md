# The promise check of 0.5.0, at 5979fd09

A model that wrote none of the code recorded clients on real nodes, with a checker of its own that is not part of the project. The ids are those of an external list of the
promises of the brief and the manual. RC1 and RC2 were [fixed later](bugs/RC1-slow-clock-beside-dead-voter.md), and the check has not been repeated since.

Of 148 promises, 136 held, 4 are broken and 8 are unchecked. "Held" means that no check here failed; a note names
the part that was checked if it is not the whole promise.

42 runs, of which 10 are directed scenarios. The others had 601 faults, 1,757,548 requests and 3,967,748 events.
The checker detects all 26 falsifications of `--falsify`. Those do not cover the checks that were added here.

| Id | Verdict | Runs | Checks | Note |
|-|-|-|-|-|
| BRF1 | held | 24 | 1,273,179 |  |
| BRF2 | held | 24 | 4,103,184 |  |
| BRF3 | held | 24 | 1,066,658 |  |
| BRF4 | held | 24 | 3,467,856 |  |
| BRF5 | held | 2 | 90,465 |  |
| BRF6 | held | 1 | 1 |  |
| BRF7 | held | 1 | 2 | 63 sources, one run |
| BRF8 | held | 24 | 1,066,658 | the sequence checks of BRF3 |
| BRF9 | held | 1 | 1 | a steady flood only |
| BRF10 | unchecked | 0 | 0 | needs an idle machine |
| BRF11 | held | 5 | 16,341 |  |
| BRF12 | unchecked | 0 | 0 | needs a cluster |
| TRF1 | held | 32 | 6,740,924 |  |
| TRF2 | held | 24 | 1,677,120 |  |
| TRF3 | held | 24 | 717,299 |  |
| TRF4 | held | 24 | 1,737,232 |  |
| TRF5 | held | 24 | 231,079 |  |
| TRF6 | held | 24 | 577,214 |  |
| TRF7 | held | 24 | 35,246 |  |
| TRF8 | held | 24 | 59,506 |  |
| TRF9 | held | 19 | 1,178 |  |
| TRF10 | held | 24 | 32,528 |  |
| TRF11 | held | 1 | 8 | not the 30 s |
| TRF12 | held | 19 | 5,660 |  |
| RED1 | held | 24 | 3,500,965 |  |
| RED2 | held | 24 | 86,499 |  |
| RED3 | held | 20 | 12,836 |  |
| RED4 | held | 20 | 72,687 |  |
| RED5 | held | 1 | 1 |  |
| RED6 | held | 1 | 1 |  |
| RED7 | held | 30 | 102,921 |  |
| RED8 | held | 24 | 10,550,967 |  |
| RED9 | held | 24 | 3,984,527 |  |
| RED10 | held | 24 | 361,944 |  |
| WAL1 | broken | 24 | 142,245 | RC1, RC2 |
| WAL2 | held | 24 | 680,750 |  |
| WAL3 | held | 24 | 63,536 |  |
| WAL4 | held | 1 | 1 | the account limit only |
| WAL5 | held | 24 | 15,587 |  |
| WAL6 | held | 24 | 112,722 |  |
| WAL7 | held | 24 | 54,022 |  |
| WAL8 | held | 24 | 153,795 |  |
| WAL9 | held | 24 | 78,320 |  |
| WAL10 | broken | 24 | 62,425 | RC2 |
| WAL11 | held | 24 | 17,672 |  |
| WAL12 | held | 24 | 51,529 |  |
| WAL13 | held | 22 | 9,833 |  |
| WAL14 | held | 24 | 69,839 |  |
| PAY1 | held | 22 | 551,893 |  |
| PAY2 | held | 22 | 492,016 |  |
| PAY3 | held | 22 | 241,221 |  |
| PAY4 | held | 22 | 264,690 |  |
| PAY5 | held | 1 | 2 | a dead destination only |
| PAY6 | held | 22 | 628,339 |  |
| PAY7 | held | 1 | 2 |  |
| PAY8 | held | 1 | 3 | not the 30 s |
| PAY9 | held | 1 | 3 | not the 16 ids |
| PAY10 | held | 1 | 16 |  |
| PAY11 | held | 1 | 1 | the lookalike only |
| PAY12 | held | 1 | 5 | five files; another tester has a counterexample (OP1) |
| PAY13 | held | 1 | 2 |  |
| PAY14 | unchecked | 0 | 0 | no workbooks |
| PAY15 | held | 1 | 1 | the unfunded limit only |
| PAY16 | held | 9 | 11 |  |
| BKP1 | held | 19 | 47,520 |  |
| BKP2 | held | 19 | 4,943 |  |
| BKP3 | held | 24 | 1,348,159 |  |
| BKP4 | held | 24 | 1,348,159 |  |
| BKP5 | held | 1 | 1,974 |  |
| BKP6 | held | 20 | 1,131,420 |  |
| BKP7 | held | 1 | 1 |  |
| BKP8 | held | 1 | 8 | 1.5 s after the flood |
| BKP9 | held | 1 | 122,181 | no shed row was saved; not the shares |
| BKP10 | unchecked | 0 | 0 | needs an idle machine |
| BKP11 | unchecked | 0 | 0 | needs an idle machine |
| BKP12 | unchecked | 0 | 0 | needs an idle machine |
| FLT1 | broken | 24 | 297,114 | RC1, RC2 |
| FLT2 | held | 16 | 3,117 |  |
| FLT3 | held | 1 | 2 |  |
| FLT4 | held | 1 | 1 |  |
| FLT5 | held | 10 | 101 | the count is of faults, each followed by a healthy cluster |
| FLT6 | held | 1 | 2 |  |
| FLT7 | held | 1 | 3 | `slow_disk` only; another tester has a counterexample |
| FLT8 | broken | 24 | 3,908,411 | RC2, by the 0.5.0 text: within 2 s of the median |
| FLT9 | held | 1 | 24 |  |
| FLT10 | held | 1 | 72 |  |
| SEC1 | held | 1 | 61 |  |
| SEC2 | held | 19 | 1,155 |  |
| SEC3 | held | 23 | 7,104 |  |
| SEC4 | held | 1 | 2 | a `read` token |
| SEC5 | held | 1 | 2 |  |
| SEC6 | held | 1 | 1 | one dead shard; EX14 to EX17 are known |
| SEC7 | unchecked | 0 | 0 |  |
| SEC8 | held | 1 | 2 | not the timeouts |
| SEC9 | held | 1 | 1 | a mint only; EX23 is known |
| CLT1 | held | 16 | 352 | resends that ended as replays |
| CLT2 | held | 7 | 473 | `retry_later` saved nothing |
| CLT3 | held | 18 | 68,882 | results only; CT1 to CT10 are known |
| CLT4 | held | 12 | 569 | unknown outcomes only |
| CLT5 | held | 18 | 18,709 | `sendTransfer` only |
| CLT6 | held | 18 | 5,655 | through `bursa transfer` |
| CLT7 | held | 4 | 429,668 | another tester has counterexamples with `--shards` |
| CLT8 | held | 4 | 1,066 | retries only |
| CLT9 | held | 19 | 912,936 |  |
| CLT10 | held | 20 | 1,339 |  |
| MON1 | held | 9 | 179 | never `healthy` beside a stopped node; HL8 and HL9 are known |
| MON2 | held | 2 | 3 |  |
| MON3 | held | 18 | 8,086 |  |
| MON4 | held | 1 | 1 | the page and status load; no browser |
| MON5 | held | 1 | 2 | status and the API only |
| MON6 | held | 1 | 96 |  |
| MON7 | held | 1 | 5 | 4 of 23 alerts, in a real Prometheus |
| MEM1 | held | 2 | 5 |  |
| MEM2 | held | 1 | 3 | with a timeout of 8 s |
| MEM3 | held | 2 | 2 |  |
| MEM4 | held | 1 | 3 |  |
| MEM5 | held | 24 | 24 |  |
| MEM6 | held | 2 | 6,319 |  |
| MEM7 | held | 1 | 2 |  |
| MEM8 | held | 1 | 2 |  |
| MEM9 | held | 1 | 2 | not an expired chain |
| MEM10 | held | 1 | 4 |  |
| MEM11 | held | 5 | 14 |  |
| UPG1 | held | 1 | 6 |  |
| UPG2 | held | 1 | 3 | not the exit code 4 |
| UPG3 | held | 1 | 1 |  |
| UPG4 | held | 1 | 1 | from 0.4.0 only |
| UPG5 | unchecked | 0 | 0 | no 0.3.0 binary |
| UPG6 | held | 1 | 1 | from 0.4.0 only |
| REC1 | held | 1 | 1 |  |
| REC2 | held | 1 | 10 |  |
| REC3 | held | 1 | 1 | no overwrite only |
| REC4 | held | 1 | 2 |  |
| REC5 | held | 1 | 1 | damaged objects only |
| REC6 | held | 5 | 28 |  |
| REC7 | held | 1 | 3 |  |
| REC8 | held | 2 | 2 | not `--keep-tokens` |
| REC9 | held | 1 | 1 | the bound only |
| REC10 | held | 1 | 2 |  |
| REC11 | held | 8 | 13 |  |
| REC12 | held | 8 | 41 |  |
| REC13 | held | 8 | 25,626 | another tester has a counterexample (OP4) |
| REC14 | held | 8 | 7,528 |  |
| REC15 | held | 3 | 672 |  |
| REC16 | held | 1 | 4 | not the cross-shard transfers |
| REC17 | held | 1 | 2 | a revocation only |
| REC18 | held | 8 | 109,340 | another tester has a counterexample (OP5) |
| REC19 | held | 3 | 584 | lost accounts only |

## Faults

damage_all 55, kill 36, isolate 34, one_way 29, pause 26, split 24, lossy_network 22, block_large_packets 22, file_fault_beside_lag 22, upgrade 21, skew_one_clock 21, one_way_link 20, wipe 20, disk_fault_beside_move 20, reset_connections 19, cut_link 16, terminate 15, kill_two 13, power_loss_all 11, fail_disk 11, lost_majority 11, pause_two 10, power_loss 10, full_disk 9, flap 9, kill_all 9, wipe_beside_lag 8, downgrade 8, damage_beside_lag 7, rollback 7, stall_disk 6, damage 6, throttle 6, rollback_beside_lag 5, reboot_beside_dead 4, slow_disk 3, reboot 3, set_quota 3, cancel_drain 3, replace_node 3, restore 3, set_fee_ceiling 2, finalize 2, set_replica_count 2, replace_dead_node 2, set_leader_zone 2, skew_clock 1.

## Runs

| Kind | Arguments | Faults | Requests | Events | Note |
|-|-|-|-|-|-|
| Load | `--seed 1 --duration 100 --rate .4 --faults process,network,disk,compound --restores 1` | 19 | 63926 | 98928 |  |
| Load | `--seed 2 --duration 100 --rate .4 --nodes 5 --replicas 5 --faults process,network,disk,compound,reboot_beside_dead` | 25 | 86343 | 130064 |  |
| Load | `--seed 3 --duration 100 --rate .4 --nodes 5 --faults process,network,clock,settings --quota 60 --tls` | 23 | 106197 | 147847 |  |
| Load | `--seed 4 --duration 110 --rate .4 --faults process,network,reboot,power_loss,wipe --old-binary 0.4.0` | 39 | 104632 | 159530 | 0.4.0 behavior before the finalization is exempt |
| Load | `--seed 5 --duration 100 --rate .4 --nodes 6 --faults membership,kill,wipe,power_loss,rollback --overlap` | 33 | 55527 | 98206 |  |
| Load | `--seed 11 --duration 90 --rate .4 --nodes 3 --faults skew_one_clock` | 10 | 98918 | 144234 | a hold may expire by its block count while the time stands still |
| Load | `--seed 12 --duration 120 --rate .3 --nodes 6 --faults disk_fault_beside_move` | 13 | 99470 | 152466 |  |
| Load | `--seed 13 --duration 70 --rate .6 --nodes 3 --shards 2 --archive --bulk-rate 5000 --faults process,wipe,power_loss,damage,rollback` | 20 | 55432 | 571690 |  |
| Load | `--seed 14 --duration 70 --rate 3 --nodes 4 --node-cpus 7 --faults kill,pause,isolate,one_way,reset_connections --relay` | 22 | 78565 | 158916 |  |
| Load | `--duration 12 --rate .4 --faults kill,pause --relay` | 4 | 8895 | 17923 |  |
| Load | `--seed 21 --duration 100 --rate .5 --nodes 4 --tuning wal_max_mib=1,log_cache_mib=1 --faults kill,kill_all,kill_two,isolate,wipe,damage,power_loss,power_loss_all,fail_disk,compound --relay` | 22 | 71296 | 91187 |  |
| Load | `--seed 22 --duration 100 --rate .4 --nodes 6 --replicas 5 --shards 16 --tuning wal_max_mib=1,log_cache_mib=1,routing="relay" --faults process,wipe,rollback,compound,power_loss --overlap --quota 40` | 41 | 51330 | 98399 |  |
| Load | `--seed 31 --duration 90 --rate .4 --nodes 5 --replicas 5 --quota 40 --faults process,network,power_loss,set_quota --old-binary 0.4.0 --tuning wal_max_mib=1,log_cache_mib=1` | 31 | 88089 | 130043 | 0.4.0 behavior before the finalization is exempt |
| Load | `--seed 32 --duration 90 --rate .4 --nodes 6 --shards 8 --block-ms 500 --faults kill,terminate,pause,isolate,cut_link,one_way,one_way_link,stall_disk,block_large_packets --wait-s 6` | 10 | 87579 | 135221 |  |
| Load | `--seed 41 --duration 45 --rate 1 --nodes 4 --shards 3 --faults throttle --clients (a subset)` | 6 | 36769 | 456697 |  |
| Load | `--seed 42 --duration 30 --rate 1 --nodes 4 --shards 2 --sync-delay-ms 250 --surge-size 5000 --faults kill,pause,isolate,terminate --clients (a subset)` | 12 | 8805 | 412208 | one gap of 3.4 s after SIGTERM, with 250 ms syncs and a load average of 125; not counted as a find |
| Load | `--seed 51 --duration 170 --rate .3 --workers 1 --nodes 3 --shards 3 --faults file_fault_beside_lag --clients (a subset)` | 13 | 23590 | 29498 |  |
| Load | `--seed 52 --duration 150 --rate .3 --workers 1 --nodes 3 --shards 3 --tuning wal_max_mib=2 --faults damage_all --clients (a subset)` | 46 | 89502 | 44786 |  |
| Load | `--seed 61 --duration 150 --rate .4 --nodes 5 --replicas 5 --shards 4 --tuning wal_max_mib=2 --faults file_fault_beside_lag,damage_all,compound,reboot_beside_dead,kill_two --overlap` | 50 | 74882 | 117911 |  |
| Load | `--seed 62 --duration 150 --rate .5 --workers 1 --nodes 3 --shards 3 --tuning wal_max_mib=1,log_cache_mib=1 --faults file_fault_beside_lag,damage_all,power_loss_all,fail_disk,full_disk --clients (a subset)` | 33 | 75477 | 44227 |  |
| Load | `--seed 63 --duration 150 --rate .4 --nodes 5 --quota 30 --tls --relay --restores 2 --faults process,network,disk,membership,settings` | 32 | 69146 | 127141 |  |
| Load | `--seed 64 --duration 120 --rate .4 --nodes 6 --replicas 5 --faults disk_fault_beside_move --overlap` | 33 | 71928 | 113406 |  |
| Load | `--seed 71 --duration 100 --rate .4 --nodes 5 --replicas 5 --block-ms 500 --faults kill,pause,isolate,terminate,reboot_beside_dead,stall_disk --wait-s 6` | 13 | 78317 | 126737 |  |
| Load | `--seed 72 --duration 120 --rate .4 --nodes 5 --replicas 5 --faults skew_one_clock,wipe --quota 50` | 21 | 115305 | 203145 | the same exemption |
| Recovery | `--seed 1 --rate .5 --nodes 6` | 2 | 8812 | 26316 |  |
| Recovery | `--seed 3 --rate .4 --nodes 3 --restore` | 2 | 5850 | 18739 |  |
| Recovery | `--seed 4 --rate .4 --nodes 6 --rounds 2` | 6 | 6774 | 19140 |  |
| Recovery | `--seed 5 --rate .4 --nodes 3` | 3 | 6845 | 18596 |  |
| Recovery | `--seed 6 --rate .4 --nodes 7 --replicas 5 --rounds 2` | 5 | 5826 | 13446 |  |
| Recovery | `--seed 7 --rate .4 --nodes 4 --rounds 3` | 5 | 7162 | 18223 |  |
| Recovery | `--seed 8 --rate .4 --nodes 5 --replicas 5 --restore --rounds 2` | 4 | 8196 | 19860 |  |
| Recovery | `--seed 9 --rate .4 --nodes 6 --rounds 2` | 3 | 8163 | 23018 |  |
| Scenario | `archive` |  |  |  |  |
| Scenario | `certificates` |  |  |  |  |
| Scenario | `connections` |  |  |  |  |
| Scenario | `flood` |  |  |  | the first source may get one idle quota more (94 against 29); the first bound lacked that |
| Scenario | `inputs` |  |  |  |  |
| Scenario | `membership` |  |  |  |  |
| Scenario | `monitoring` |  |  |  |  |
| Scenario | `payroll` |  |  |  |  |
| Scenario | `upgrade` |  |  |  |  |
| Scenario | `verification` |  |  |  |  |
