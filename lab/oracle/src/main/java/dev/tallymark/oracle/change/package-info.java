/** What the versions of a program must and may give, judged by what each derives alone. */
package dev.tallymark.oracle.change;
