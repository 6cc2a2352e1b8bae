# LS8: a repeated `resend` paid twice after a former account id had returned

- **Found by** a model tester.
- **Showed as** a second payment from the former id of an account that the first run had renumbered.
- **Cause.** An existing account without an external id was always taken for the listed one.
- **Fix.** If the listed key names another account, the command looks the account's rows up under that one, and keeps it if any is paid there. Otherwise the application has created it since, and the
  former id stays.
- **Cost.** A lookup for each row of such an account.
- **Test.** `resend_keeps_the_new_id_of_an_account_whose_former_id_has_returned`.
