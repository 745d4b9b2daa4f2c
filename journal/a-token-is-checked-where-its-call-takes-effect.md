# A token is checked where its call takes effect

## The problem
A token was checked once, when the headers came. A body could then trickle: 73 s after their revocation, one token minted an admin's token and another closed a depot for ever.
Until its store was open, a node also went by the founding tokens. On a full disk that lasted, so a revoked token got 200 and a valid one 401.

## When to check again
These options were reasoned, and only the chosen ones were built.

- **At every step of an exchange.** It is one line. But steps also follow the effect, so an admin who revokes their own token would get 401 for a change that was made.
- **Before each effect.** Chosen: at the end of a body, on each call into the state machines, and before each batch of a stream.
- That still trusts the node's copy of the catalog, which is old when a partition has just healed. **Reading the catalog before each change** would cost a round trip and leave a gap.
  So **the change carries the token's hash**, and the catalog refuses it in the same order as the revocation. Handlers get a catalog that does this for them, so a new call cannot forget it.

## A token that the node does not know
401 tells a scanner to give up, so it must be certain. The node asks the catalog, with one read at a time and 100 ms between reads, and remembers 256 denials. If it gets no reply it says 503.
The price is that a mistyped token gets 503 at a depot that is cut off.

## After a start
Refusing everybody until the catalog answers would stop a depot that is cut off. Going by the disk at once would revive a token that was revoked while the node was down.
Calls now wait for the catalog for one second at most, which is less than the 1.2 s that a restarted depot waits before it closes.

An empty disk has the founding version, and must not be believed. That alone would have made a wiped member useless while its site is cut off, where it used to take facts. So it takes its partner's copy.
We also found that the copy was synced up to a second late, so a power cut could undo a revocation. Revocations are now synced at once.
