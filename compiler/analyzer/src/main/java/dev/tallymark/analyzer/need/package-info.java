/** Which closes settle a body, and in what order relations are worked out. */
package dev.tallymark.analyzer.need;
