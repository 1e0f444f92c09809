package org.shortfall.client;

import java.util.List;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Token;

/**
 * The new answers of some accounts of one shard. One with no answers is that shard's heartbeat.
 *
 * @param cursor every change up to it has been delivered, in this update or an earlier one. A subscription can resume from it at any site
 * @param staleReasons why some shard may have saved more than the subscription knows of. It is empty in normal running
 */
public record AnswerUpdate(int shard, List<Answer> answers, Token cursor, List<Reason> staleReasons) {}
