# D4. Amounts were clipped on a phone

- **Found by:** a model tester of the interfaces of 0.2.0.
- **Showed as:** At 390 px, 1,000.00 read `1,00`.
- **Cause:** The statement scrolled sideways, which the test of the page's width allowed.
- **Fix:** Every cell fits its panel. See [dashboard.md](../dashboard.md).
- **Test:** `test_no_amount_is_clipped`.
