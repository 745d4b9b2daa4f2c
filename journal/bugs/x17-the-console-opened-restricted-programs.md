# X17: the console showed or opened restricted programs

**Found by** an independent, model-written test of the console in Chromium.

**How it showed.** The browser's next user found a restricted program's rules in the editor. A lock that had been opened before a restriction lifted it on Save. A copy of a restricted program was deployed for everybody.

**Cause.** There was one draft for the whole browser. The lock showed the groups of one moment, and sent the tag of a later one. A copy took only the text.

**Fix.** The open draft belongs to the tab, and goes at a sign-out. Only work that the fleet does not have is kept longer, under its user's name. A draft carries the readers of the program that it came from.
The lock reads the groups and their tag in one call, and sends that tag.

Erasing all drafts at a sign-out would lose work without a word. So a draft that was never deployed can still be read with the browser's own tools, which the manual says.

**Test.** `teams.test.ts`, which `ConsoleIT` runs in a browser, with a user who signs in by OIDC.

**Cost.** A draft from an earlier build has no owner, so it is shown to nobody.
