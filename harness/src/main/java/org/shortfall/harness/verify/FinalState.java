package org.shortfall.harness.verify;

import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.results.Run;
import org.shortfall.harness.results.Wrongs;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.DoubtsDay;
import org.shortfall.harness.workload.OpeningBook;
import org.shortfall.harness.workload.PricePaths;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.SilentOptions;
import org.shortfall.harness.workload.TermsDay;
import org.shortfall.harness.workload.Valuer;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;

/**
 * Every account's margin after some runs, worked out with no help from the cluster: the opening book, the generator's
 * fills, the closing ticks and the reference calculation. A lost or doubled fill leaves its account differing from it.
 */
public final class FinalState {
    private final WorkloadAccounts accounts;
    private final List<Margin> margins;
    private final SilentOptions silent;
    private final boolean wasLate;

    /**
     * {@code runs} are all that the book has had since it was loaded, the latest last. See {@link Valuer} for the order.
     *
     * @param wasLate whether the last run {@linkplain Results#wasLateAtItsEvent was late at its event}
     */
    public FinalState(Workload workload, List<Run> runs, List<String> definedInOrder, boolean wasLate) {
        this.wasLate = wasLate;
        accounts = workload.accounts();
        Schedule last = runs.getLast().schedule();
        PricePaths prices = workload.prices(last);
        Valuer atClose = new Valuer(
                workload,
                instrument -> prices.cents(instrument, last.closingNs()),
                definedInOrder,
                TermsDay.of(workload, last));
        IntPredicate isInDoubt = last.day() == Day.DOUBTS ? new DoubtsDay(workload)::concerns : _ -> false;
        silent = new SilentOptions(workload, last);
        OpeningBook opening = new OpeningBook(workload);
        CashRecord cash = new CashRecord(workload, runs);
        margins = accounts.mapInParallel(account -> {
            Margin margin =
                    atClose.value(account, opening.account(account).cash().add(cash.change(account)));
            return new Margin(
                    margin.equity(), margin.requirement(), margin.incomplete() || isInDoubt.test(account), false);
        });
    }

    /** Adds a wrong for each account that a site's export lacks or values otherwise. */
    public void compare(String site, List<Answer> export, Wrongs wrongs) {
        Map<String, Margin> exported = export.stream().collect(Collectors.toMap(Answer::account, Answer::margin));
        for (int account = 0; account < accounts.count(); account++) {
            Margin found = exported.get(accounts.name(account));
            if (found == null || !margins.get(account).equals(withoutReasons(found))) {
                wrongs.add(accounts.name(account) + " ended at site " + site + " as " + found
                        + ", but the fills that were sent make it " + margins.get(account));
            }
        }
    }

    private Margin withoutReasons(Margin found) {
        boolean isExplained = !found.reasons().isEmpty()
                && found.reasons().stream()
                        .allMatch(reason ->
                                silent.explainsAtClose(reason) || (wasLate && silent.isOfFillAheadOfTicks(reason)));
        return new Margin(found.equity(), found.requirement(), found.incomplete() && !isExplained, found.overridden());
    }
}
