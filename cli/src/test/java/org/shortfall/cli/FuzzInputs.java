package org.shortfall.cli;

import static org.shortfall.model.rows.RowKind.ACCOUNTS;
import static org.shortfall.model.rows.RowKind.EXECUTIONS;
import static org.shortfall.model.rows.RowKind.EXECUTION_CORRECTIONS;
import static org.shortfall.model.rows.RowKind.EXPIRIES;
import static org.shortfall.model.rows.RowKind.FILLS;
import static org.shortfall.model.rows.RowKind.INSTRUMENTS;
import static org.shortfall.model.rows.RowKind.PRICES;
import static org.shortfall.model.rows.RowKind.SCENARIOS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Ack;
import org.shortfall.fix.Counterparty;
import org.shortfall.fix.Messages;
import org.shortfall.model.CloseSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Outcome;
import org.shortfall.model.SettledRange;
import org.shortfall.model.rows.RowKind;
import quickfix.Message;

/** Sends seeded rows of every kind, by Java, HTTP, files and FIX. */
final class FuzzInputs {
    /** Beside one turn for every kind. These make the holdings that the others act on. */
    private static final List<RowKind> COMMON =
            List.of(FILLS, FILLS, FILLS, FILLS, EXECUTIONS, PRICES, PRICES, INSTRUMENTS, SCENARIOS, ACCOUNTS);

    /** The kinds whose rows the cluster has saved through the Java client, with their counts. */
    final Map<String, Integer> saved = new TreeMap<>();

    private final FuzzCluster cluster;
    private final Counterparty venue;
    private final FuzzValues values;
    private final Path file;
    private final Map<RowKind, List<Map<String, String>>> sent = new EnumMap<>(RowKind.class);

    FuzzInputs(FuzzCluster cluster, Counterparty venue, FuzzValues values, Path file) {
        this.cluster = cluster;
        this.venue = venue;
        this.values = values;
        this.file = file;
    }

    /** Defines most names, each with a plausible kind. The rest are defined late or never. */
    void open() throws Exception {
        for (String name : Stream.of(FuzzValues.STOCKS, FuzzValues.OTHERS, FuzzValues.OPTIONS)
                .flatMap(List::stream)
                .toList()) {
            if (values.chance(0.95)) {
                send(INSTRUMENTS, List.of(valid(INSTRUMENTS, Map.of("instrument", name))));
            }
        }
        for (String account : FuzzValues.ACCOUNTS) {
            send(ACCOUNTS, List.of(Map.of("account", account, "method", values.of("method"), "cash", "1000")));
        }
    }

    void step() throws Exception {
        int way = values.random.nextInt(100);
        if (values.rolls() && values.chance(0.05)) {
            roll();
        } else if (way < 8) {
            venue.send(report());
        } else if (way < 10) {
            sendWithoutRow();
        } else if (way < 15) {
            publish();
        } else {
            RowKind kind = values.chance(0.6) ? values.any(COMMON) : values.any(List.of(RowKind.values()));
            // Each is final, so many would leave nothing to trade.
            int rows = kind == EXPIRIES ? 1 : values.random.nextInt(1, 5);
            if (kind != EXPIRIES || values.chance(0.3)) {
                send(
                        kind,
                        Stream.generate(() -> valid(kind, Map.of())).limit(rows).toList());
            }
        }
    }

    private void roll() throws Exception {
        int number = values.roll();
        Map<String, String> terms = new LinkedHashMap<>(Map.of("instrument", FuzzValues.rolledName(number)));
        addTerms(terms);
        terms.put("expiry", FuzzValues.day(number - 3000));
        send(INSTRUMENTS, List.of(terms));
        send(
                EXPIRIES,
                List.of(Map.of("instrument", FuzzValues.rolledName(number - 3), "price", values.any("0", "2", "50"))));
    }

    private void send(RowKind kind, List<Map<String, String>> rows) throws Exception {
        sent.computeIfAbsent(kind, _ -> new ArrayList<>()).addAll(rows);
        int way = values.random.nextInt(100);
        if (way < 3) {
            Files.writeString(file, csv(rows));
            cluster.command("load", kind, file);
        } else if (way < 40) {
            cluster.http("/v1/" + (kind == PRICES ? "marks" : kind), rows);
        } else {
            submit(
                    kind.toString(),
                    rows.stream()
                            .flatMap(row -> Stream.ofNullable(read(kind, row)))
                            .toList());
        }
    }

    private void submit(String kind, List<Input> inputs) {
        List<Ack> acks = cluster.await(inputs, cluster.client.submitAll(inputs));
        for (Ack ack : acks == null ? List.<Ack>of() : acks) {
            cluster.judge(inputs, ack.reason());
            saved.merge(kind, ack.outcome() == Outcome.SAVED ? 1 : 0, Integer::sum);
        }
    }

    /** Nearly always a row that is well-formed, though the cluster may still refuse it. */
    private Map<String, String> valid(RowKind kind, Map<String, String> given) {
        Map<String, String> row = row(kind, given);
        for (int tries = values.chance(0.02) ? 0 : 50; tries > 0 && read(kind, row) == null; tries--) {
            row = row(kind, given);
        }
        return row;
    }

    private static @Nullable Input read(RowKind kind, Map<String, String> row) {
        try {
            return kind.read(new FuzzRow(row));
        } catch (InvalidInputException e) {
            return null;
        }
    }

    private Map<String, String> row(RowKind kind, Map<String, String> given) {
        if (given.isEmpty() && sent.containsKey(kind) && values.chance(0.05)) {
            return values.any(sent.get(kind));
        }
        Map<String, String> row = new LinkedHashMap<>();
        kind.required().forEach(column -> row.put(column, values.of(column)));
        double share = kind == INSTRUMENTS ? 0.08 : 0.4;
        kind.optional().stream()
                .filter(_ -> values.chance(share))
                .forEach(column -> row.put(column, values.of(column)));
        row.putAll(given);
        if (values.chance(0.9)) {
            makeItApply(kind, row, !given.isEmpty());
        }
        return row;
    }

    /** Rows drawn blindly would seldom name an earlier trade, or an instrument of the right kind. */
    private void makeItApply(RowKind kind, Map<String, String> row, boolean isNew) {
        switch (kind) {
            case INSTRUMENTS -> {
                if (isNew || values.chance(0.2)) {
                    addTerms(row);
                }
            }
            case SCENARIOS, ADJUSTMENTS, EXERCISES, ASSIGNMENTS ->
                row.put("instrument", values.any(FuzzValues.OPTIONS));
            case SPLITS, DIVIDENDS -> row.put("instrument", values.any(FuzzValues.STOCKS));
            case FILLS -> row.putIfAbsent("time", values.of("time"));
            case BUSTS, CORRECTIONS -> {
                row.keySet().removeAll(List.of("book", "side"));
                copy(FILLS, row, Map.of("source", "fill_source", "sequence", "fill_sequence", "time", "fill_time"));
            }
            case EXECUTION_BUSTS, EXECUTION_CORRECTIONS -> {
                String own = row.get("exec_id");
                copy(
                        values.chance(0.8) ? EXECUTIONS : EXECUTION_CORRECTIONS,
                        row,
                        Map.of("exec_id", "ref_exec_id", "price", "", "quantity", ""));
                row.keySet()
                        .removeIf(column -> !kind.required().contains(column)
                                && !kind.optional().contains(column));
                row.put("exec_id", own);
            }
            default -> {}
        }
    }

    private void copy(RowKind from, Map<String, String> row, Map<String, String> renamed) {
        if (sent.containsKey(from)) {
            values.any(sent.get(from)).forEach((column, value) -> row.put(renamed.getOrDefault(column, column), value));
        }
    }

    private void addTerms(Map<String, String> row) {
        String kind = switch (row.get("instrument").charAt(0)) {
            case 'C' -> "call";
            case 'P' -> "put";
            case 'F' -> "future";
            case 'B' -> "bond";
            case 'X' -> "index";
            case 'E', 'J' -> "fx";
            default -> "stock";
        };
        row.put("kind", kind);
        List<String> columns = switch (kind) {
            case "call", "put" -> List.of("price", "underlying", "strike", "expiry");
            case "future" -> List.of("price", "contract_margin", "expiry", "multiplier");
            default -> List.of("price");
        };
        columns.forEach(column -> row.put(column, values.of(column)));
    }

    private void sendWithoutRow() {
        FuzzRow row =
                new FuzzRow(Map.of("a", values.of("sequence"), "b", values.of("sequence"), "time", values.of("time")));
        try {
            Input input = switch (values.random.nextInt(8)) {
                case 0 -> new CloseSource(values.of("source"));
                case 1 -> new SettledRange(values.of("source"), row.whole("a"), row.whole("b"));
                case 2, 3 -> new CutOff(values.of("account"), row.timeNsOrNow("time"), values.chance(0.5));
                default -> new LoadNotice(values.of("account"), row.timeNsOrNow("time"), values.chance(0.5));
            };
            submit(input.getClass().getSimpleName(), List.of(input));
        } catch (InvalidInputException _) {
            // The constructor has refused it, so no program could send it.
        }
    }

    private void publish() throws Exception {
        cluster.http(
                "/v1/prices",
                Map.of(
                        "feed", values.of("feed"),
                        "sequence", values.of("sequence"),
                        "image", values.chance(0.8),
                        "time", values.of("time"),
                        "ticks",
                                Stream.generate(() -> Map.of(
                                                "instrument",
                                                values.of("instrument"),
                                                "price",
                                                values.of("price"),
                                                "time",
                                                values.of("time")))
                                        .limit(values.random.nextInt(4))
                                        .toList()));
    }

    private Message report() {
        Messages venueOf =
                Messages.buying("4.4", ascii("account"), ascii("instrument")).onSide(values.any("1", "2", "5"));
        Message message = switch (values.random.nextInt(4)) {
            case 0 -> venueOf.bust(ascii("exec_id"), ascii("exec_id"));
            case 1 -> venueOf.correction(ascii("exec_id"), ascii("exec_id"), 1, values.of("price"));
            default -> venueOf.fill(ascii("exec_id"), 1, values.of("price"));
        };
        List<String> fields = List.of(
                "32=" + values.of("quantity"),
                "75=" + values.of("trade_date").replace("-", ""),
                "15=" + values.any("USD", "EUR", "GBp"),
                "423=" + values.any("1", "2", "9"),
                "167=" + values.any("FUT", "OPT", "CS", "MLEG") + "|200="
                        + values.any("202703", "999912", "000001", "202713"),
                "201=" + values.any("0", "1") + "|202=" + values.of("strike"),
                "541=" + values.of("expiry").replace("-", ""),
                "231=" + values.of("multiplier"),
                "60=" + values.any("19700101-00:00:00", "99991231-23:59:60"));
        fields.stream().filter(_ -> values.chance(0.15)).forEach(field -> Messages.with(message, field));
        return message;
    }

    private String ascii(String column) {
        return values.of(column).replaceAll("[^ -~]", "?");
    }

    private static String csv(List<Map<String, String>> rows) {
        List<String> columns =
                rows.stream().flatMap(row -> row.keySet().stream()).distinct().toList();
        return Stream.concat(
                        Stream.of(columns),
                        rows.stream()
                                .map(row -> columns.stream()
                                        .map(column -> row.getOrDefault(column, ""))
                                        .toList()))
                .map(cells -> cells.stream()
                        .map(cell -> '"' + cell.replace("\"", "\"\"") + '"')
                        .collect(Collectors.joining(",", "", "\n")))
                .collect(Collectors.joining());
    }
}
