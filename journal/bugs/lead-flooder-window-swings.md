# A flooding source's window swings around its share

- **Found by:** a model tester of the fee fixes, as a lead.
- **Showed as:** A flooding source's window varied between about 85 and 220 per block, around a share of 130. So 11 to 23% of the high bids within that share paid their whole bid.
- **Status:** Not reached. It shows both before and after the fixes of VC1 to VC5. The cause was not investigated.
- **Test:** None. In the ledger's tests, two sources that each flood with 3 Q did not charge high bids of 0.4 Q from one of them.
