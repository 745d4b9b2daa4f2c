# X21: a stale tag passed for an unknown node

**Found by** the model-written promise check, in its scenario `secure`.

**How it showed.** `certify --revoke d001-a` said that the fleet had never had such a node, and revoked nothing. A token had been issued between the command's read of the tag and its change.

**Cause.** The catalog refuses without a reason, and each handler guesses one. `ConditionalCall` put a stale tag first only if the guess had the status 409 or 422. The revocation guessed 404, and so did the removal of a spare. Clients go on only after a 412.

**Fix.** The call notes that the catalog has refused a change with its precondition. If the tag is then stale, the reply is 412 whatever the handler has guessed, so a new handler cannot bring this back. Only 401 comes first.

**What we dropped.** Adding 404 to the list would also have turned the 404 of a program that is simply gone into a 412.

**Test.** `ConditionalChangesIT#aStaleTagIsNeverTakenForAnUnknownName`.
