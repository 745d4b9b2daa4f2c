# W54: a semicolon cut a filter short

**How it showed.** `?where=route=R1;late` gave 200, with the rows of `R1`.

**Cause.** Vert.x divides a query at `;` too, and a `GET` ignores the unknown parameter that is left.

**Fix.** The one server that all routes share no longer divides there. The audit log still hides what follows a `;`, since it may be a fact's value.

**Test.** `RoutesTest.aSemicolonIsPartOfItsValue`.
