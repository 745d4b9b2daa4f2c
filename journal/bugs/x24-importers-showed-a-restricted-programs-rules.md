# X24: importers showed a restricted program's rules

**Found by** independent, model-written tests of readers and of the admitted limits.

**How it showed.** A program was restricted, and its open importers went on showing its rules, and its rows through `why`. Their next replacement copied in rules that were written only afterwards. Drafts that imported it were not in the audit log.

**Cause.** The [first fix](an-importer-showed-restricted-rules.md) checked only the moment at which a name was first imported. Drafts had a copy of the linking code, which asked for the caller's rights and passed the audit by.

**Fix.** `ImportRules` checks each new text, by the texts that it would show for the first time, and each restriction, against all versions of all importers. [The decision](../an-import-is-its-text.md) has the options. Every call links through `Linking`, which audits.

**Cost.** A restriction can get 409, and can restrict its author's importers. Importers that were open beside a restricted program before the upgrade stay open, since nothing says whether that was meant. They get no newer rules.

**Tests.** `ImportRulesTest` with two mutants, `ModulesIT.aRestrictionNamesTheImportersInItsWay`, and the end of `ModulesIT.anImporterShowsRestrictedRulesToNoOtherGroupUntilItIsOpened`.
