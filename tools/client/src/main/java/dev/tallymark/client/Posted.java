package dev.tallymark.client;

import tools.jackson.databind.JsonNode;

/**
 * The reply to a request that had the first lines of a batch.
 *
 * @param lines how many it had. The rest are still to be sent.
 */
public record Posted(int lines, JsonNode reply) {}
