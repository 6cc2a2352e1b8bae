# Build time

## Problem

A release build took 284 s on 32 idle cores, 165 s of it in the last crate, and the README's first command waits for it. The
command line's tests were 30 binaries, each of which compiled the support code and linked the whole product.

## Release profiles

All builds ran under `nice` at a load average of 35 to 160, so only CPU times compare, and those are inflated by shared cores. The first four
rows are of one commit. The speed is the user time of `bursa simulate` on 15 s of `payday.toml`, with the three binaries on one core at once, three times.

| Profile | CPU s, all crates | Last crate: CPU s; wall s | Simulation, s |
|---|---|---|---|
| One codegen unit, thin LTO | 1,912 | 693; 314 | 69.5, 73.3, 73.8 |
| 16 units, thin LTO | 2,288 | 1,367; 268 | |
| The same, with each command's future behind `dyn` | | 1,241; 192 | 77.8, 81.4, 83.5 |
| 16 units, no LTO | 2,163 | 272; 52 | 79.6, 84.1, 85.5 |
| One unit per library and 16 for the last crate, no LTO | 1,951 | 325; 149, at three times the load | Not measured |

So LTO gains 2 to 3%, and one unit about 12%. The first binary ended while the others still ran, which may overstate that. Side-by-side runs of real
nodes varied by 40% between rounds, and showed nothing.

The last row is chosen, with 4 or 8 units for the four libraries that start last: `bursa-api` and `bursa-server` took 117 and 126 CPU-seconds on one
thread each. The core keeps its single unit. That split was not timed by itself.

## Wrong guesses

- **More units alone.** They doubled the last crate's work, since each unit gets its own copy of every `async fn` that it awaits, and LTO then optimizes all copies.
- **`block_on` as the cause.** It does instantiate a future three times, but removing that saved only 9%.

## Tests

The command line's 443 tests are one binary, and the simulator's are one. A change to one test now recompiles all of them; a change to a library links once.

## Fault injection

A Cargo feature could not separate the simulated disk from a node, since `bursa simulate` is in the same binary and features are unified. It is now the crate
`bursa-memory-storage`, and `.ci/lint` fails if `bursa-server` depends on it, on the simulator or on the injected bugs.
