/** Measures what one depot's feed costs, in one process. */
package dev.tallymark.workbench.feed;
