package org.shortfall.replica;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.Valuation;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.Limits;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tag;
import org.shortfall.prices.Freshness;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Receipt;

/** Makes answers of the ledger's values, by adding the age of their prices. Safe on any thread. */
final class Answers {
    private final Freshness freshness;
    private final Progress progress;
    private final Clock clock;
    private final AtomicLong feedsInUse = new AtomicLong();

    Answers(Freshness freshness, Progress progress, Clock clock) {
        this.freshness = freshness;
        this.progress = progress;
        this.clock = clock;
    }

    void onFeedUsed(int feed) {
        feedsInUse.updateAndGet(feeds -> feeds | 1L << feed);
    }

    /** Ages values as of now. It remembers the last age, since neighbours in a batch nearly always share it. */
    final class Aging {
        final long agedAtNs = clock.monotonicNs();
        private final boolean markStale;
        private long epoch = -1;
        private long feeds;
        private int ageMs;
        private boolean stale;

        private Aging(boolean markStale) {
            this.markStale = markStale;
        }

        Answer answer(Valuation value) {
            measure(value.tag().epoch(), value.feeds());
            return new Answer(value.account(), value.margin(), value.tag(), ageMs, stale);
        }

        List<Answer> answers(List<Valuation> values) {
            return values.stream().map(this::answer).toList();
        }

        @Nullable
        Answer[] answersOrNulls(List<@Nullable Valuation> values) {
            @Nullable Answer[] answers = new Answer[values.size()];
            for (int i = 0; i < answers.length; i++) {
                Valuation value = values.get(i);
                answers[i] = value == null ? null : answer(value);
            }
            return answers;
        }

        /** A list also speaks for the accounts that are not on it, so it is as old as any feed in use. */
        Listing listing(Tag tag, List<Valuation> values, int limit) {
            List<Answer> answers = answers(values.subList(0, Math.min(limit, values.size())));
            measure(tag.epoch(), feedsInUse.get());
            return new Listing(tag, answers, values.size(), ageMs, stale);
        }

        private void measure(long ofEpoch, long ofFeeds) {
            if (ofEpoch != epoch || ofFeeds != feeds) {
                epoch = ofEpoch;
                feeds = ofFeeds;
                ageMs = freshness.ageMs(epoch, feeds);
                // Prices age by themselves in a cut-off replica; a value that uses none must be told.
                stale = markStale || ageMs > Limits.FRESH_MS || (feeds == 0 && !progress.isInTouch(agedAtNs));
            }
        }
    }

    Aging now(boolean markStale) {
        return new Aging(markStale);
    }

    Receipt receipt(org.shortfall.ledger.Receipt applied, boolean withAnswers) {
        Aging aging = now(false);
        return new Receipt(
                applied.tag().position(),
                applied.outcomes().toArray(Outcome[]::new),
                applied.reasons(),
                withAnswers ? aging.answersOrNulls(applied.answers()) : null,
                aging.agedAtNs);
    }
}
