# A chain without its root, or in another order, locked out clients

- **Found by:** a model.
- **Showed as:** `rotate-ca` exited with 0, and wrote a `ca.pem` that led to no self-signed root.
- **Cause:** The command dropped what preceded the key's certificate, and took the last certificate for the root.
- **Fix:** The chain is built from names and key identifiers, and must end with a self-signed root.
- **Cost:** A chain without its root is refused, even if the clients have that root from elsewhere.
- **Test:** `a_chain_is_accepted_in_any_order_but_only_with_its_root` and `a_chain_without_its_root_admits_a_new_node_and_can_be_replaced`.
