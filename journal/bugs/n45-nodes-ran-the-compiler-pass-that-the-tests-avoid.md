# N45: nodes ran the compiler pass that the tests avoid

**Found by** an independent, model-written reading of `bin/test`.

**How it showed.** The JVM of a test once crashed in its optimizing compiler, in a way that matches JDK-8376104. The simulator has run without escape analysis since. Tally nodes, busy depots and the proxy kept it.

**Fix.** They now start with `-XX:-DoEscapeAnalysis` too. We cannot reproduce the crash, so we have not shown that this prevents it.
It came once more, in `PhiNode::Ideal`, in a unit test that still ran that pass. So no test runs it now.

**Test.** `CompilerOptionsTest`, which reads only the options.
