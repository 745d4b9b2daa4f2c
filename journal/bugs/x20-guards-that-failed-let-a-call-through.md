# X20: some guards let a call through if they failed

**Found by** a model-written review of the design, by reading.

| guard | if it failed | now |
| --- | --- | --- |
| `CappedRules`, on a text that this build cannot compile | The program counted as making no guess | It is suspended, with that cause |
| The estimate of a new program | The program counted as free | It is refused, unless the admin forces it. The estimate has ten times the budget, so that large programs still pass |
| `PermitFile.use` | The permit stayed valid, and the node went on | It is a failure of the disk |

**Test.** `LateCapTest#rulesThatCannotBeCheckedAreSuspended`, `CompilingExaminerTest#anEstimateThatFailsIsARefusal` and `PermitFileTest#aPermitThatCannotBeMarkedAsUsedStopsItsNode`.
