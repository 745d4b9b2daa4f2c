/** What programs have in common at a depot: extracts, their canonical forms, and guards. */
package dev.tallymark.analyzer.share;
