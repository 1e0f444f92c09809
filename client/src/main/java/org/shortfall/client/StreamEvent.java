package org.shortfall.client;

import java.util.List;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Scope;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;

/** What the shortfall stream says. Each shard's events come in order, with none missed or repeated when a site fails. */
public sealed interface StreamEvent {
    /** Resumes the stream just after this event. */
    StreamCursor cursor();

    /** Covers this event and all before it. */
    Token token();

    /** The same event, without the accounts that the scope does not name. */
    default StreamEvent within(Scope scope) {
        return switch (this) {
            case Listed it ->
                new Listed(it.tag, scope.filter(it.accounts), it.cursor, it.token, scope.filter(it.doubtful));
            case Changed it ->
                new Changed(
                        it.tag,
                        scope.filter(it.accounts),
                        it.cursor,
                        it.token,
                        scope.filter(it.flagged),
                        scope.filter(it.updated));
            case Heartbeat it ->
                new Heartbeat(it.priceAgeMs, it.stale, it.cursor, it.token, scope.shareOf(it.reasons), it.timeNs);
            case Gap _, Ended _ -> this;
        };
    }

    /**
     * Every account of the tag's shard that is in shortfall. It replaces all that was known of that shard.
     *
     * @param doubtful the other accounts that are incomplete, and so may be in shortfall after all
     */
    record Listed(Tag tag, List<Answer> accounts, StreamCursor cursor, Token token, List<Answer> doubtful)
            implements StreamEvent {}

    /**
     * The accounts that entered or left shortfall at one epoch. Each one's margin says which. In a session, an answer that a read has
     * overtaken gives way to that read's.
     *
     * @param tag that epoch's, or the newest of such later answers'
     * @param flagged the other accounts that became or ceased to be incomplete
     * @param updated accounts still in shortfall whose shortfall has changed, if the subscriber asked. They come in events of their own
     */
    record Changed(
            Tag tag,
            List<Answer> accounts,
            StreamCursor cursor,
            Token token,
            List<Answer> flagged,
            List<Answer> updated)
            implements StreamEvent {
        public Changed(Tag tag, List<Answer> accounts, StreamCursor cursor, Token token, List<Answer> flagged) {
            this(tag, accounts, cursor, token, flagged, List.of());
        }

        boolean isEmpty() {
            return accounts.isEmpty() && flagged.isEmpty() && updated.isEmpty();
        }
    }

    /**
     * Comes every 50 ms. The age is the worst of all shards', and it keeps growing for a shard that is silent.
     *
     * @param timeNs every shard's events are complete up to this time in its journal; zero until each has been heard
     */
    record Heartbeat(int priceAgeMs, boolean stale, StreamCursor cursor, Token token, List<Reason> reasons, long timeNs)
            implements StreamEvent {}

    /** The shard's changes since the cursor are no longer known. Forget its accounts: a new {@link Listed} follows. */
    record Gap(int shard, String reason, StreamCursor cursor, Token token) implements StreamEvent {}

    /** The last event: the API token was refused, or the client was closed. */
    record Ended(ShortfallException cause, StreamCursor cursor, Token token) implements StreamEvent {}
}
