package org.shortfall.node.order;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.node.order.Model.Instrument;
import org.shortfall.node.order.Model.Kind;

/** The instruments and accounts that the week starts with. */
final class Firm {
    /** The first is in shard 1, and the others are in shard 2, to which actions are carried. */
    static final List<String> ACCOUNTS = List.of("ASH", "BAY", "ELM", "OAK");

    static final List<String> STOCKS = List.of("AAA", "BBB", "CCC", "EEE");
    static final List<String> OPTIONS = List.of("AAA-C1", "AAA-C2", "AAA-P1", "CCC-C1");
    static final String FUTURE = "FUT";
    static final String EURO = "EUR";
    static final String UNTRADED = "ZZZ";

    private Firm() {}

    /** After a split of 2 for 1, one call has the symbol that the other had. */
    static Model model(Week week) {
        Map<String, LocalDate> expiries = new HashMap<>();
        for (Event event : week.events()) {
            if (event instanceof Event.Expiry expiry) {
                expiries.put(expiry.instrument(), When.date(expiry.time()));
            }
        }
        boolean osi = week.has(Week.Trait.OSI_SYMBOLS);
        Model model = new Model();
        add(model, EURO, Kind.FX, "1.1");
        add(model, "AAA", Kind.STOCK, "100");
        add(model, "BBB", Kind.STOCK, "80");
        add(model, "CCC", Kind.STOCK, "60");
        add(model, "EEE", Kind.STOCK, "40").currency = EURO;
        add(model, UNTRADED, Kind.STOCK, "10");
        add(model, FUTURE, Kind.FUTURE, "200").multiplier = new BigDecimal("50");
        option(model, "AAA-C1", Kind.CALL, "55");
        option(model, "AAA-C2", Kind.CALL, "110");
        option(model, "AAA-P1", Kind.PUT, "105");
        option(model, "CCC-C1", Kind.CALL, "57");
        for (Instrument instrument : model.instruments.values()) {
            if (instrument.isOption() || instrument.kind == Kind.FUTURE) {
                instrument.expiry = expiries.getOrDefault(instrument.id, LocalDate.of(2025, 6, 20));
            }
            instrument.root = osi && instrument.isOption() ? instrument.underlying.id : null;
            instrument.nameByTerms();
            instrument.gone = instrument.isOption() && !week.options().contains(instrument.id);
        }
        return model;
    }

    static BigDecimal fairPrice(Instrument instrument) {
        return instrument.isOption()
                ? instrument.inTheMoney().add(Model.share("0.02", instrument.underlyingPrice()))
                : instrument.mark;
    }

    /** The instruments, and their prices as the week starts. */
    static List<Row> rows(Model model) {
        List<Instrument> listed =
                model.instruments.values().stream().filter(each -> !each.gone).toList();
        List<Row> rows = new ArrayList<>();
        for (Instrument each : listed) {
            Row row = Row.of("instruments", "instrument", each.name, "kind", each.kind, "price", each.mark)
                    .with("multiplier", each.multiplier, "currency", each.currency, "expiry", each.expiry)
                    .with("contract_margin", each.kind == Kind.FUTURE ? Model.CONTRACT_MARGIN : null);
            rows.add(each.isOption() ? row.with("underlying", each.underlying.name, "strike", each.strike) : row);
        }
        for (Instrument each : listed) {
            rows.add(Row.of("prices", "instrument", each.name, "price", each.mark, "time", When.instant(0)));
        }
        return rows;
    }

    private static Instrument add(Model model, String id, Kind kind, String price) {
        model.instruments.put(id, new Instrument(id, kind, new BigDecimal(price)));
        return model.instrument(id);
    }

    private static void option(Model model, String id, Kind kind, String strike) {
        Instrument option = add(model, id, kind, "0");
        option.underlying = model.instrument(id.substring(0, 3));
        option.strike = new BigDecimal(strike);
        option.multiplier = new BigDecimal("100");
        option.deliverable = option.multiplier;
        option.mark = fairPrice(option);
    }
}
