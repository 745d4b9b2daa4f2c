# A copy in the console lost its readers and its place of work

**Found by** an independent, model-written test of what goes out to users.

**How it showed.** A copy of a restricted program that Undo had brought back was deployed as public. And a copy of a program with `local_work=depots` was asked and deployed without it.

**Cause.** Undo knew only the drafts on the shelf, where an unedited one never goes. No draft carried the place of work.

**Fix.** The tab remembers each displaced draft for as long as undo lasts. The shelf would not do, since it would leave restricted rules in the browser after a sign-out.
A draft also carries whether its original works at the depots. A description does not say who chose that, so the copy takes the safe side, and the deploy has a box to lift it.

**Tests.** Two in `teams.test.ts`, which `ConsoleIT` runs.
