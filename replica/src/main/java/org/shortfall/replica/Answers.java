package org.shortfall.replica;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.shortfall.ledger.Valuation;
import org.shortfall.ledger.Valuations;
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

    /** Ages values as of now, or a little later. It remembers each feed's age at the epoch last asked about. */
    final class Aging implements Valuations.Ages {
        final long agedAtNs = clock.monotonicNs();
        private final boolean markStale;
        private final int[] feedAgesMs = new int[Limits.MAX_FEEDS];
        private long epoch = -1;
        private long knownFeeds;

        private Aging(boolean markStale) {
            this.markStale = markStale;
        }

        Answer answer(Valuation value) {
            int ageMs = ageMs(value.tag().epoch(), value.feeds());
            return new Answer(value.account(), value.margin(), value.tag(), ageMs, isStale(ageMs, value.feeds()));
        }

        List<Answer> answers(List<Valuation> values) {
            return values.stream().map(this::answer).toList();
        }

        /** A list also speaks for the accounts that are not on it, so it is as old as any feed in use. */
        Listing listing(Tag tag, List<Valuation> values, int limit) {
            List<Answer> answers = answers(values.subList(0, Math.min(limit, values.size())));
            long feeds = feedsInUse.get();
            int ageMs = ageMs(tag.epoch(), feeds);
            return new Listing(tag, answers, values.size(), ageMs, isStale(ageMs, feeds));
        }

        @Override
        public int ageMs(long ofEpoch, long feeds) {
            if (ofEpoch != epoch) {
                epoch = ofEpoch;
                knownFeeds = 0;
            }
            for (long rest = feeds & ~knownFeeds; rest != 0; rest &= rest - 1) {
                feedAgesMs[Long.numberOfTrailingZeros(rest)] = freshness.ageMs(epoch, Long.lowestOneBit(rest));
            }
            knownFeeds |= feeds;
            int ageMs = 0;
            for (long rest = feeds; rest != 0; rest &= rest - 1) {
                ageMs = Math.max(ageMs, feedAgesMs[Long.numberOfTrailingZeros(rest)]);
            }
            return ageMs;
        }

        /** Prices age by themselves in a cut-off replica; a value that uses none must be told. */
        @Override
        public boolean isStale(int ageMs, long feeds) {
            return markStale || ageMs > Limits.FRESH_MS || (feeds == 0 && !progress.isInTouch(agedAtNs));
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
                withAnswers ? applied.answers().answers(aging) : null,
                aging.agedAtNs);
    }
}
