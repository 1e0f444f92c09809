package org.shortfall.margin.nets;

import java.math.BigDecimal;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.span.SpanCharge;
import org.shortfall.margin.span.SpanPortfolio;
import org.shortfall.model.Reason;

/**
 * Keeps the charges by SPAN files in the {@link Totals}. They depend on no mark, so a round never visits them. The same positions are also
 * in scan records, which give their value and no charge.
 */
final class SpanCharges {
    private final Catalogue catalogue;
    private final Totals totals;
    private final ObjIntConsumer<List<Reason>> flags;
    private final Int2ObjectHashMap<Holder> byAccount = new Int2ObjectHashMap<>();
    private final Set<Holder> outdated = new LinkedHashSet<>();

    /** Credits between commodities cross currencies, so an account's sleeves are charged together. */
    private static final class Holder {
        final int account;
        final SpanPortfolio portfolio = new SpanPortfolio();
        final Int2IntHashMap sleeveByCurrency = new Int2IntHashMap(-1);
        List<SpanCharge> posted = List.of();

        Holder(int account) {
            this.account = account;
        }
    }

    SpanCharges(Catalogue catalogue, Totals totals, ObjIntConsumer<List<Reason>> flags) {
        this.catalogue = catalogue;
        this.totals = totals;
        this.flags = flags;
    }

    void setPosition(int sleeve, int instrument, BigDecimal units) {
        Holder holder = byAccount.computeIfAbsent(totals.account(sleeve), (int account) -> new Holder(account));
        withdraw(sleeve);
        Terms terms = catalogue.terms(instrument);
        holder.sleeveByCurrency.put(terms.currency(), sleeve);
        holder.portfolio.set(
                instrument,
                Objects.requireNonNull(terms.risk().span()),
                terms.currency(),
                Units.toQuantity(terms, units));
        if (holder.portfolio.isEmpty()) {
            byAccount.remove(holder.account);
            outdated.remove(holder);
            flags.accept(List.of(), holder.account);
        }
    }

    /** Takes the charges of the sleeve's account out of the totals until the next {@link #update}. */
    void withdraw(int sleeve) {
        Holder holder = byAccount.get(totals.account(sleeve));
        if (holder != null && outdated.add(holder)) {
            post(holder, BigDecimal::negate);
            holder.posted = List.of();
        }
    }

    boolean isUpToDate() {
        return outdated.isEmpty();
    }

    void update() {
        for (Iterator<Holder> each = outdated.iterator(); each.hasNext(); each.remove()) {
            Holder holder = each.next();
            SpanPortfolio.Result margin = holder.portfolio.margin();
            holder.posted = margin.charges();
            post(holder, UnaryOperator.identity());
            flags.accept(margin.reasons(), holder.account);
        }
    }

    private void post(Holder holder, UnaryOperator<BigDecimal> signed) {
        for (SpanCharge charge : holder.posted) {
            int sleeve = holder.sleeveByCurrency.get(charge.currency());
            totals.add(Totals.requirementCell(sleeve), signed.apply(charge.charge()));
            if (totals.hasExempt(sleeve)) {
                totals.add(totals.exemptCell(sleeve), signed.apply(charge.exempt()));
            }
        }
    }
}
