/** An analyst's own tests of a program. */
package dev.tallymark.cli.trial;
