# The fleet's clock is that of most of its depots, and the catalog has it

**Problem.** A fleet that loaded its history under a manual clock, and then switched its depots to the wall clock, still started new programs at the beginning.
Tally nodes knew only the founding clock. So a plain deploy read all history, or was refused once any fact had expired.

**Where to keep it.** The depots' reports every five seconds already have the setting, and using them would have cost no change to the catalog. But a program that is deployed
right after the switch, or at a node that has just restarted, would get the old default, and two nodes could disagree. So each depot copies its committed setting into the catalog,
and a deploy without a `start` reads the catalog first. A switch of 600 depots is 600 changes, as their founding is. The depot's own log still decides how it closes.

**Whose clock.** With "all depots", one dead site would keep the old default for ever. With "any depot", one site that is switched for a test would change it for everyone. A majority has neither fault.
