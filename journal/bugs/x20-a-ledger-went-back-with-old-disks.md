# X20: a ledger went back with its site's disks

**Found by** the simulator, with seeds 60600054, 900600148 and 60000015, and then by a model-written test of real processes.

**How it showed.** Both members went back to copies that had every fact. The site rightly served, and its ledger fell from 200 disclosed values to 0.

**Cause.** The ledger had no copy outside its site.

**Fix.** A reservation is used only once a tally node has saved it too. It is sent to the one that asked last, and to two more. A node that starts pulls every tally node's copy.
Until it has all, it counts under a name of this life alone. Entries merge by their maximum, so new counts under the old name would hide the lost ones.

Waiting for every copy before disclosing would let one dead tally node stop all alerts. Keeping the counts in the catalog would make every alert need a quorum.

**Test.** `LedgerTest#aSiteWhoseDisksHaveAllLostTheLedgerGetsItBack` and `#whatItDisclosesBeforeThatIsAddedToIt`, each with a mutant.

**Cost.** An account's first disclosure after 10 idle seconds waits for one more round trip and sync. A ledger that was recovered so counts its last reservation as used. Traffic is not copied.
