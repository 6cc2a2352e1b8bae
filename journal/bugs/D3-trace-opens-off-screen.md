# D3. A trace opened off screen

- **Found by:** a model tester of the interfaces of 0.2.0.
- **Showed as:** Focus was lost, and Back left the page.
- **Cause:** Not recorded.
- **Fix:** The trace opens in view, and Back returns to its line.
- **Test:** `test_trace_opens_in_view_and_back_returns_to_its_line`.
