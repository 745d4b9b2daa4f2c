/** Has depots turn the tokens in answers back into values. */
package dev.tallymark.tally.disclose;
