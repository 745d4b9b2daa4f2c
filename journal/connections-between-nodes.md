# Connections between nodes

**Problem.** The protocols assume a network that may lose messages, so the transport may drop freely.
It must not grow without bound, stay stuck on a dead peer, or cost 1,200 idle processes much. The
choices below were reasoned; `TransportTest` shows the behaviour, but no rival was built.

**Noticing the dead.** TCP's own keep-alive takes minutes. A ping each second costs every idle link two
wake-ups, and a ping queued behind a 40 MiB frame on a slow link would declare a healthy peer dead.
Instead the *receiver* of any bytes owes a reply within two ticks, an empty frame if it has nothing to
say, and a sender that hears nothing for six hangs up. An idle link costs nothing. Ticks are counted
rather than time, so a process that was paused does not wake up and blame all its peers.

**Two calls at once.** Both connections are read, and each end sends on the newest. A tie-break by name
would keep one, but "newest" is also right when a peer has restarted and the older leads nowhere.

**Bounds.** 32 MiB unsent for each connection, and a quarter of the heap for all. Each connection may
always have 64 KiB, or a few paused peers could use up the budget and silence the healthy ones.

**The secret.** Each end answers the other's challenge with an HMAC that covers both greetings and
which end it is, so the secret never crosses and no proof can be replayed or reflected. Until then a
frame may be 512 bytes. This keeps strangers out; it does not protect against someone on the path.

**A depot that joins.** We expected to put addresses in the catalog. It turned out that nobody needs
them: a depot talks only to its own site and to the tally nodes, and connections work both ways, so a
new depot's nodes simply keep a call open to each tally node. Adding a *tally* node would need them.

**The proxy.** Each node keeps one connection to it, and it routes by the envelope. A proxied connection
for each pair of nodes would be closer to the real thing, but faults act on whole messages either way,
and this is 403 sockets at 200 depots rather than some thousands.
