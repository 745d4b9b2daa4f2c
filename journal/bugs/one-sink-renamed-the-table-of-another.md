# One sink renamed the table of another

**Found by** an independent, model-written test of the connectors, on real processes.

**How it showed.** The PostgreSQL sink kept the state `open` in `open` and `open_now`. A sink for a program named `open_now` then started. The first sink stopped, and did so again at each start.

**Cause.** A side table gives way to an output that needs its name, so that an edit may add an output named `now`. Nothing asked whose side table it was. The same held for `_held`.

**Fix.** A sink renames only a table that lies beside one of its own program's. Otherwise it stops before it has changed anything, and asks for another `--schema`.

**Test.** A step of `StateOutputIT`. Without the fix it fails, since the second sink does not stop. **Cost.** None.
