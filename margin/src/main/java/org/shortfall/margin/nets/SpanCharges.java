package org.shortfall.margin.nets;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.sheet.Sheet;
import org.shortfall.margin.span.SpanCharge;
import org.shortfall.margin.span.SpanPortfolio;
import org.shortfall.model.Reason;

/**
 * Keeps the charges by SPAN files in the {@link Totals}. Only a commodity with nothing but long options depends on marks, so a round visits
 * only its holders. The same positions are also in scan records, which give their value and no charge.
 */
final class SpanCharges {
    private final Sheet sheet;
    private final Catalogue catalogue;
    private final Totals totals;
    private final ObjIntConsumer<List<Reason>> flags;
    private final Int2ObjectHashMap<Holder> byAccount = new Int2ObjectHashMap<>();
    private final Set<Holder> outdated = new LinkedHashSet<>();
    private final Set<Holder> withPaidOptions = new LinkedHashSet<>();

    /** Credits between commodities cross currencies, so an account's sleeves are charged together. */
    private static final class Holder {
        final int account;
        final SpanPortfolio portfolio = new SpanPortfolio();
        final Int2IntHashMap sleeveByCurrency = new Int2IntHashMap(-1);
        /** What is in the totals, by cell. */
        final Map<Integer, BigDecimal> posted = new HashMap<>();

        /** Null after a change of positions. */
        SpanPortfolio.@Nullable Result byFile;

        int[] paidOptions = {};

        Holder(int account) {
            this.account = account;
        }
    }

    SpanCharges(Sheet sheet, Totals totals, ObjIntConsumer<List<Reason>> flags) {
        this.sheet = sheet;
        catalogue = sheet.catalogue();
        this.totals = totals;
        this.flags = flags;
    }

    void setPosition(int sleeve, int instrument, BigDecimal units) {
        Holder holder = byAccount.computeIfAbsent(totals.account(sleeve), (int account) -> new Holder(account));
        withdraw(sleeve);
        Terms terms = catalogue.terms(instrument);
        holder.sleeveByCurrency.put(terms.currency(), sleeve);
        holder.byFile = null;
        holder.portfolio.set(
                instrument,
                Objects.requireNonNull(terms.risk().span()),
                terms.currency(),
                Units.toQuantity(terms, units));
        if (holder.portfolio.isEmpty()) {
            byAccount.remove(holder.account);
            outdated.remove(holder);
            withPaidOptions.remove(holder);
            flags.accept(List.of(), holder.account);
        }
    }

    /** Takes the charges of the sleeve's account out of the totals until the next {@link #update}. */
    void withdraw(int sleeve) {
        Holder holder = byAccount.get(totals.account(sleeve));
        if (holder != null) {
            withdraw(holder);
        }
    }

    void afterRound() {
        for (Holder holder : withPaidOptions) {
            for (int option : holder.paidOptions) {
                if (sheet.hasChanged(option)) {
                    withdraw(holder);
                    break;
                }
            }
        }
    }

    private void withdraw(Holder holder) {
        if (outdated.add(holder)) {
            holder.posted.forEach((cell, amount) -> totals.add(cell, amount.negate()));
            holder.posted.clear();
        }
    }

    boolean isUpToDate() {
        return outdated.isEmpty();
    }

    void update() {
        for (Iterator<Holder> each = outdated.iterator(); each.hasNext(); each.remove()) {
            Holder holder = each.next();
            post(holder, (holder.byFile == null ? chargeByFile(holder) : holder.byFile).charges());
        }
    }

    private SpanPortfolio.Result chargeByFile(Holder holder) {
        SpanPortfolio.Result margin = holder.portfolio.margin();
        holder.byFile = margin;
        holder.paidOptions = margin.charges().stream()
                .flatMap(charge -> charge.paidOptions().keySet().stream())
                .mapToInt(Integer::intValue)
                .toArray();
        if (holder.paidOptions.length == 0) {
            withPaidOptions.remove(holder);
        } else {
            withPaidOptions.add(holder);
        }
        flags.accept(margin.reasons(), holder.account);
        return margin;
    }

    private void post(Holder holder, List<SpanCharge> charges) {
        for (SpanCharge byFile : charges) {
            SpanCharge charge = Rules.atPresentMarks(byFile, sheet.market());
            int sleeve = holder.sleeveByCurrency.get(charge.currency());
            holder.posted.merge(Totals.requirementCell(sleeve), charge.charge(), BigDecimal::add);
            if (totals.hasExempt(sleeve)) {
                holder.posted.merge(totals.exemptCell(sleeve), charge.exempt(), BigDecimal::add);
            }
        }
        holder.posted.forEach(totals::add);
    }
}
