# A browser test raced the console's redirect

**How it showed.** Under load, two steps of `ConsoleIT` now and then waited a minute for something of a program that they had just opened: once the button "Who may read raced", and twice a version.

**Cause,** by reading, and not reproduced. Each step signs in, and the console then opens its first program. The step meanwhile sets the address of its own program, and reloads. If the redirect comes between those, the page shows the first program, which has the same rows.

**A wrong guess.** We first blamed buttons that move as the page loads.

**Fix.** The steps wait for the redirect, and check the address after the reload. They demand all that they did.
