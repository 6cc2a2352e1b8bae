# EX10. One slow reader held all page memory

- **Found by:** a model tester of resource limits.
- **Showed as:** One connection read 250 pages at 600 KB/s. For four minutes, another token's exports and searches failed after 30 s.
- **Cause:** Memory was charged only to connections, and one connection could take all that large pages share.
- **Fix:** A token must [leave half of what it holds free](../client-memory.md). A shortage evicts only the stalled connections of tokens that hold at least as much as the one that was refused.
- **Cost:** One token gets 112 MiB of a class instead of 144.
- **Tests:** `a_token_with_any_number_of_connections_leaves_room_for_the_largest_page_of_another`, and the floods of every operation and route in `isolation::every_request`.
