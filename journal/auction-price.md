# Which losing bid sets the price

**Problem.** An attempt enters two auctions, and the price was the highest bid that was left after each. Grants vary, so that bid often won the next auction, and the winners paid a price that nobody had lost at.
On real nodes, 783 to 967 of 1,408 high bids paid their whole bid at the start of a flood, and none was refused ([AN4](bugs/AN4-waiting-bid-sets-the-fee.md)).

| Option | Result |
|---|---|
| Make the grants even | Tried before: [6 of 24 runs still charged](bugs/lead-flooder-window-swings.md), and the first grants of a flood are short in any case |
| Refuse the highest loser at once | Not built. The price would be true, but high bids within the quota would be refused |
| Charge once the loser's outcome is known | Not built. A saved transfer's fee is final |
| Take the price from the bids that the auction refuses | Chosen. It needs no new message and no estimate |

In a steady flood the refused bids are the losers of the previous block, so the price is about the same as before. It follows a rise one block later.

**Lasting floods.** A loser is refused at its first auction if the previous one refused a bid at least as high. See [small-batch-floods.md](small-batch-floods.md).

**Long queues.** Above 2,048 waiting bids, the excess is refused between seals. With equal bids, the older ones then all win their second auction, and no auction would refuse anything.
Taking the price from the excess is unsound, because only an auction verifies that a payer could pay its bids together. So the highest of the excess, an eighth of a window, stay for one auction, which verifies and refuses them.
With spread bids, such a flood's price can be the bid at rank 1.25 windows instead of the one just after the window.

**Transactions** are served before the auction of their seal, and pay the price of the previous one. That is now always a base fee or a refused bid, but it can differ from what transfers pay in the same block.

**A side effect.** The new rule alone hid AN3's first test and the injected bug `ResendSetsPrice`, because a void bid is usually rejected or replayed before its last auction. Both tests now keep such bids waiting until then.
