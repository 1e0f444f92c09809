package org.shortfall.harness.workload;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.model.Account;
import org.shortfall.model.Kind;
import org.shortfall.model.Margin;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Quantity;

/**
 * The accounts and positions as inputs. Each account gets the cash that leaves it a chosen excess, as a share of its
 * requirement: 3% start in shortfall, 20% within 3% above it, and the rest with up to twice their requirement to spare.
 */
public final class OpeningBook {
    private final Workload workload;
    private final Valuer valuer;
    private final Dice cushions;

    public OpeningBook(Workload workload) {
        this.workload = workload;
        valuer = new Valuer(workload, workload.instruments()::openingCents);
        cushions = workload.shape().dice("cushions");
    }

    /** Values the account, which takes about a microsecond for each position. */
    public Account account(int account) {
        Margin withoutCash = valuer.value(account, BigDecimal.ZERO);
        BigDecimal cash = openingExcess(account, withoutCash.requirement()).subtract(withoutCash.excess());
        return new Account(
                workload.accounts().name(account), workload.accounts().method(account), cash);
    }

    /** All of them, valued on every core. */
    public List<Account> accounts() {
        return workload.accounts().mapInParallel(this::account);
    }

    /** Those of the chosen indexes. */
    public List<Account> accounts(IntPredicate chosen) {
        return workload
                .accounts()
                .mapInParallel(index -> chosen.test(index) ? Optional.of(account(index)) : Optional.<Account>empty())
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    public Stream<OpeningPosition> positions(int account) {
        return workload.positions().of(account).stream()
                .map(held -> new OpeningPosition(
                        workload.accounts().name(account),
                        WorkloadAccounts.bookName(held.book()),
                        workload.instruments().name(held.instrument()),
                        Quantity.of(held.quantity()),
                        carriedAt(held.instrument())));
    }

    private @Nullable Long carriedAt(int instrument) {
        MarkedTerms listing = valuer.listing(instrument);
        return listing.terms().kind() == Kind.FUTURE ? listing.mark() : null;
    }

    private BigDecimal openingExcess(int account, BigDecimal requirement) {
        if (workload.probes().probeOf(account) >= 0) {
            // Half of what a step down takes from the excess, which is the step less the 15% to 25% that was charged.
            long ownShares = workload.positions().of(account).getLast().quantity();
            return BigDecimal.valueOf(ownShares * Probes.STEP_CENTS * 4 / 10, 2);
        }
        double kind = cushions.uniform(2L * account);
        double within = cushions.uniform(2L * account + 1);
        double cushion = kind < 0.03 ? -0.05 * within : kind < 0.23 ? 0.03 * within : 0.03 + 2 * within * within;
        return requirement.multiply(BigDecimal.valueOf(cushion)).setScale(2, RoundingMode.HALF_EVEN);
    }
}
