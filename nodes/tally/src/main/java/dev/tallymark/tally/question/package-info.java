/** One-off questions, which run as programs for as long as their callers wait. */
package dev.tallymark.tally.question;
