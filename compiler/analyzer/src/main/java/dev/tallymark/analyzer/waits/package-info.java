/** Hands the open waits on facts that have expired from one plan to the next. */
package dev.tallymark.analyzer.waits;
