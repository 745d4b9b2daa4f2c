/** The tallymark command. */
package dev.tallymark.cli;
