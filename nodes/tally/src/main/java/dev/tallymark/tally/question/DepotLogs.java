package dev.tallymark.tally.question;

import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Cut;
import java.util.List;
import java.util.SortedMap;

/**
 * Where the depots' logs ended at some moment after a question was asked.
 *
 * @param closes has nothing closed at a depot that is silent
 * @param lengths of the logs of the depots that replied
 * @param silent the depots that did not reply, without those that are written off
 * @param ends the replies, by depot
 */
public record DepotLogs(
    Cut closes,
    SortedMap<String, Long> lengths,
    List<String> silent,
    SortedMap<String, LogEnd> ends) {}
