# One definition per operation

## Problem

An operation was listed in its enum, the access table, the server's cost table and `is_write`, whose wildcard took any new one for a read. Its response was named only in a comment.

## Options

| Option | For | Against |
|---|---|---|
| A struct and a hand-written `impl Operation` each, in tuple variants | Plain Rust | It changes about 530 lines in 107 files, and every program that calls the documented `execute` |
| **A macro that gives both the struct and the existing struct variant** | No caller changes. A new operation needs no line in an enum | About 250 lines of `macro_rules`, whose entries rustfmt does not format |

The variants now come from five modules, so their positions would shift when one grows. Each therefore has an explicit tag, and a repeated tag fails the build.

"Write" had two meanings: an outcome that can be unknown, and the server's queue. They differ for three operations, which now ask for the write queue in their cost.

The code for cursors of 0.1.0 and 0.2.0 stays. It looks like support for old programs, but cursors are stored by users and do not expire.
