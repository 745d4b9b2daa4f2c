/** The language server. */
package dev.tallymark.cli.lsp;
