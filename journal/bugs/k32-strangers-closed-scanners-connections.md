# K32: strangers could close a scanner's new connections

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** By reading. A few hundred idle connections, each from its own address, filled the strangers' table. A scanner that then opened two at once was its largest owner, and lost one at once, with no flood.

**Fix.** Where no address holds many, the oldest connection of all is closed. `ConnectionBudgetTest` shows it.

**Cost.** In that case an idle health probe that keeps its connection may lose it sooner.

**Still open,** as a known bug in the same test: a flood from the scanners' own address, or from very many addresses, can close a new connection before it has shown its token. That cannot be fixed at the node.
Until the token comes, nothing tells the scanner from the flood, and the node's memory is finite, so it must close or delay some of them blindly. A connection that has shown a token is safe.
The delay that a flood adds to acks, and the one that very wide ids add to the critical lane, were not worked on and have no test, since both need real time.

## Attempts to break it
The fix was only read, and nothing was found. The two delays get no test: they make a call or an answer slower, and break no promised deadline.
