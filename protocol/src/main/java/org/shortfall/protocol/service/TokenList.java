package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.ApiToken;

/** One shard's API tokens, by name. */
public record TokenList(List<ApiToken> tokens) {}
