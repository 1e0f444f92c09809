package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.Answer;
import org.shortfall.model.Tag;

/**
 * Many accounts' answers.
 *
 * @param total how many accounts qualified, which a limit may have cut
 * @param priceAgeMs the age of the oldest feed in use, which also says how far the absence of an account can be trusted
 */
public record Listing(Tag tag, List<Answer> answers, int total, int priceAgeMs, boolean stale) {}
