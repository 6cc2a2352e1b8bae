# N61: the Python client stayed with a node that answered `unknown`

**Found by** a model tester of the clients.

**How it showed.** A transfer through a cut-off node blocked for the whole timeout, while the other nodes served.

**Cause.** Only a failed request moved to the next node, and `unknown` comes with status 200.

**Fix.** A response with an `unknown` result moves on too.

**Options.** Exempting `overloaded` would keep a client on a cut-off node whose window is full.

**Cost.** Under overload, clients change nodes more often.

**Test.** `test_a_node_that_answers_unknown_is_left` in `python/tests/test_outcomes.py`.
