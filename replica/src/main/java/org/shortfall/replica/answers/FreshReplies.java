package org.shortfall.replica.answers;

import java.util.List;
import java.util.function.ObjLongConsumer;
import org.shortfall.ledger.Applied;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.Valuations;
import org.shortfall.model.Clock;
import org.shortfall.model.Outcome;
import org.shortfall.prices.PriceDesk;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;

/**
 * Replies to reads and acknowledges inputs. Where an answer would be stale only for late ticks, the reply waits for their
 * commit and its accounts are valued again. An account that holds everything would otherwise be stale whenever any tick
 * is late. Safe on any thread.
 */
public record FreshReplies(Answers answers, PriceDesk desk, Clock clock) {
    public void read(ReadGates.Opening opening, AccountRefs accounts, Reply<AnswerRows> reply) {
        long askedAtNs = clock.monotonicNs();
        opening.ledger()
                .read(
                        accounts,
                        opening.position(),
                        values -> age(
                                opening.ledger(),
                                values,
                                accounts,
                                answers.forCall(askedAtNs, opening.unordered()),
                                reply::succeed));
    }

    public void acknowledge(Ledger ledger, Applied applied, boolean withAnswers, long askedAtNs, Reply<Receipt> reply) {
        Outcome[] outcomes = applied.outcomes().toArray(Outcome[]::new);
        long position = applied.tag().position();
        if (!withAnswers) {
            reply.succeed(new Receipt(position, outcomes, applied.reasons(), null, askedAtNs, applied.number()));
            return;
        }
        age(
                ledger,
                applied.answers(),
                new AccountRefs(applied.answers().accounts(), List.of()),
                answers.forCall(askedAtNs, false),
                (rows, agedAtNs) -> reply.succeed(
                        new Receipt(position, outcomes, applied.reasons(), rows, agedAtNs, applied.number())));
    }

    private void age(
            Ledger ledger,
            Valuations values,
            AccountRefs accounts,
            Answers.Aging aging,
            ObjLongConsumer<AnswerRows> done) {
        AnswerRows rows = values.answers(aging);
        if (aging.awaitsLateTick()) {
            desk.afterLateTicks(aging.agedAtNs, () -> valueAgain(ledger, accounts, aging, done));
        } else {
            done.accept(rows, aging.agedAtNs);
        }
    }

    private void valueAgain(
            Ledger ledger, AccountRefs accounts, Answers.Aging first, ObjLongConsumer<AnswerRows> done) {
        ledger.whenApplied(tag -> {
            long askedAtNs = clock.monotonicNs();
            ledger.read(accounts, tag.position(), values -> {
                Answers.Aging aging = first.again(askedAtNs);
                done.accept(values.answers(aging), aging.agedAtNs);
            });
        });
    }
}
