/** Shares a site's one line to the tally nodes among all that is to cross it. */
package dev.tallymark.node.line;
