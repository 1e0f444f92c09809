package org.shortfall.ledger.effects;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.accounts.NotedDoubt;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;

/** An opening position or a dismissal whose outcome only its account's worker can tell. */
public sealed interface Judgement extends Effect {
    /** Changes the account, or says why not. */
    Outcome applyTo(Book target, int account);

    /** One that can't be new, as a trade in its holding waits in suspense. */
    record RepeatOrConflict(int book, int instrument, long millionths) implements Judgement {
        @Override
        public Outcome applyTo(Book target, int account) {
            return target.judgeOpening(account, book, instrument, millionths) == Outcome.DUPLICATE
                    ? Outcome.DUPLICATE
                    : Outcome.CONFLICT;
        }
    }

    /**
     * Ends the doubts that the account's worker noted at this position.
     *
     * @param otherwise the outcome if there are none
     */
    record Dismissed(long position, Outcome otherwise) implements Judgement {
        @Override
        public Outcome applyTo(Book target, int account) {
            return target.noted().end(account, doubt -> doubt.position() == position) ? Outcome.SAVED : otherwise;
        }
    }

    /** If one of {@code likeBooks} opened with the same position, this may be its copy, and is refused. */
    record AddIfFirst(LateOpening opening, List<Integer> likeBooks) implements Judgement {
        @Override
        public Outcome applyTo(Book target, int account) {
            Outcome outcome = opening.judge(target, account);
            if (outcome == Outcome.SAVED && likeBooks.stream().anyMatch(book -> isOpenedIn(book, target, account))) {
                return Outcome.REFUSED;
            } else if (outcome == Outcome.SAVED) {
                opening.add(target, account);
            }
            return outcome;
        }

        private boolean isOpenedIn(int book, Book target, int account) {
            return target.judgeOpening(account, book, opening.instrument(), opening.millionths()) == Outcome.DUPLICATE;
        }
    }

    /** One that needs only to be added to its lot. */
    record Open(int book, int instrument, long millionths) implements Judgement {
        @Override
        public Outcome applyTo(Book target, int account) {
            return target.open(account, book, instrument, millionths)
                    ? Outcome.SAVED
                    : target.judgeOpening(account, book, instrument, millionths);
        }
    }

    /** An opening position, with what follows from its outcome. An account's latest unbooked row stands for all of them. */
    record WithSequel(
            Judgement row,
            List<AccountEffect> ifSaved,
            @Nullable NotedDoubt ifUnbooked) implements Judgement {
        @Override
        public Outcome applyTo(Book target, int account) {
            Outcome outcome = row.applyTo(target, account);
            if (outcome == Outcome.SAVED) {
                ifSaved.forEach(effect -> effect.applyTo(target, account));
            } else if (outcome != Outcome.DUPLICATE && ifUnbooked != null) {
                target.noted().end(account, doubt -> doubt.cause() == Reason.Cause.UNBOOKED_OPENING);
                target.noted().raise(account, ifUnbooked);
            }
            return outcome;
        }
    }
}
