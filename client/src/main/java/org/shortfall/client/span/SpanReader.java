package org.shortfall.client.span;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import javax.xml.stream.XMLStreamException;
import org.shortfall.client.span.Parameters.Link;
import org.shortfall.client.span.Parameters.Product;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.span.SpanFile;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.model.span.SpanSeries;

/** Reads SPAN's XML format 4.00, zipped or not. It builds one contract at a time, and keeps only its risk array. */
public final class SpanReader {
    public static final long MOST_BYTES = 8L << 30;
    public static final int MOST_CONTRACTS = 5_000_000;

    private static final int BYTES_PER_CONTRACT = 170;
    private static final int BYTES_PER_ELEMENT = 100;
    private static final byte[] ZIP_START = {'P', 'K', 3, 4};
    private static final Set<String> PRODUCTS = Set.of("futPf", "oopPf", "oofPf", "ooePf");

    private final XmlCursor xml;
    private final List<Unlinked> unlinked = new ArrayList<>();
    private final IntConsumer memory;
    private int contracts;

    /** A series whose combined commodity is not known yet, since those come last in a file. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Unlinked(Product product, String name, long[] cells) {}

    private SpanReader(InputStream in, long mostBytes, IntConsumer memory) throws XMLStreamException {
        this.memory = memory;
        xml = new XmlCursor(new Bounded(in, mostBytes));
    }

    /** Throws {@link InvalidInputException} unless the whole file can be read. The caller closes the stream. */
    public static SpanFile read(InputStream source) throws IOException {
        return read(source, _ -> {});
    }

    /** The same. {@code memory} is told roughly how many more bytes of heap are being kept, and may throw to stop the reading. */
    public static SpanFile read(InputStream source, IntConsumer memory) throws IOException {
        return read(source, MOST_BYTES, memory);
    }

    static SpanFile read(InputStream source, long mostBytes, IntConsumer memory) throws IOException {
        InputStream in = new BufferedInputStream(source);
        in.mark(ZIP_START.length);
        boolean isZipped = Arrays.equals(in.readNBytes(ZIP_START.length), ZIP_START);
        in.reset();
        try {
            if (!isZipped) {
                return new SpanReader(in, mostBytes, memory).file();
            }
            ZipInputStream zip = new ZipInputStream(in);
            zip.getNextEntry();
            SpanFile file = new SpanReader(zip, mostBytes, memory).file();
            if (zip.getNextEntry() != null) {
                throw new InvalidInputException("the archive has more than one file");
            }
            return file;
        } catch (XMLStreamException | DateTimeParseException | ZipException | EOFException e) {
            throw new InvalidInputException("the SPAN file is not XML, or is damaged or cut short: "
                    + String.valueOf(e.getMessage()).replace('\n', ' '));
        }
    }

    private SpanFile file() throws XMLStreamException {
        if (!xml.nextChild() || !xml.name().equals("spanFile")) {
            throw new InvalidInputException("this is not a SPAN file: it does not start with <spanFile>");
        }
        Element root = walk();
        // Reading on to the end checks that nothing follows, and an archive's checksum.
        var _ = xml.nextChild();
        if (!root.one("fileFormat").text().equals("4.00")) {
            throw root.one("fileFormat").refusal("is not 4.00");
        }
        Element time = root.one("pointInTime");
        Element house = time.one("clearingOrg");
        Parameters parameters = new Parameters(house);
        LocalDate date = LocalDate.parse(time.one("date").text(), DateTimeFormatter.BASIC_ISO_DATE);
        return new SpanFile(
                new SpanHeader(
                        house.one("ec").text(),
                        date,
                        root.one("created").text(),
                        SpanHeader.usuallyValidThrough(date),
                        parameters.pairedScenarios()),
                parameters.commodities(),
                parameters.interSpreads(),
                linked(parameters.links()));
    }

    /** Builds everything but the exchanges, which hold nearly all of a file. */
    private Element walk() throws XMLStreamException {
        Element parent = xml.open();
        while (xml.nextChild()) {
            switch (xml.name()) {
                case "pointInTime", "clearingOrg", "interSpreads" ->
                    parent.children().add(walk());
                case "exchange" -> exchange();
                case "definitions" -> xml.skip();
                default -> {
                    xml.readInto(parent);
                    memory.accept(BYTES_PER_ELEMENT
                            * (1
                                    + (int) parent.children()
                                            .getLast()
                                            .descendants()
                                            .count()));
                }
            }
        }
        return parent;
    }

    /** Other kinds of product are left out, so their holders are told that the file lacks the contract. */
    private void exchange() throws XMLStreamException {
        Element exchange = xml.open();
        while (xml.nextChild()) {
            if (xml.name().equals("exch")) {
                xml.readInto(exchange);
            } else if (PRODUCTS.contains(xml.name())) {
                product(exchange.one("exch").text());
            } else {
                xml.skip();
            }
        }
    }

    private void product(String exchange) throws XMLStreamException {
        Element product = xml.open();
        while (xml.nextChild()) {
            switch (xml.name()) {
                case "fut" -> {
                    Element future = xml.read();
                    List<long[]> rows = new ArrayList<>(1);
                    addRow(future, future, rows);
                    addSeries(exchange, product, future, rows);
                }
                case "series" -> options(exchange, product);
                default -> xml.readInto(product);
            }
        }
    }

    private void options(String exchange, Element product) throws XMLStreamException {
        Element series = xml.open();
        List<long[]> rows = new ArrayList<>();
        while (xml.nextChild()) {
            if (xml.name().equals("opt")) {
                addRow(series, xml.read(), rows);
            } else {
                xml.readInto(series);
            }
        }
        addSeries(exchange, product, series, rows);
    }

    /** A contract with no risk array is left out. */
    private void addRow(Element series, Element contract, List<long[]> rows) {
        List<Element> arrays = contract.ofBaseRate("ra").toList();
        if (arrays.isEmpty()) {
            return;
        }
        List<Element> losses = arrays.getFirst().all("a").toList();
        if (arrays.size() > 1 || losses.size() != SpanSeries.SCENARIOS) {
            throw contract.refusal("needs one risk array of %d scenarios".formatted(SpanSeries.SCENARIOS));
        } else if (++contracts > MOST_CONTRACTS) {
            throw contract.refusal("is past the limit of " + MOST_CONTRACTS + " contracts");
        }
        memory.accept(BYTES_PER_CONTRACT);
        long[] row = new long[SpanSeries.WIDTH];
        row[0] = contract.name().equals("opt")
                ? SpanSeries.keyOf(kindOf(contract.one("o")), contract.one("k").scaled(Decimals.PLACES))
                : SpanSeries.keyOf(Kind.FUTURE, 0);
        row[SpanSeries.DELTA] = arrays.getFirst().one("d").scaled(Decimals.PLACES);
        row[SpanSeries.DELTA_SCALE] = contract.scaledOf("sc", series.scaledOf("sc", Decimals.ONE));
        for (int scenario = 0; scenario < losses.size(); scenario++) {
            row[SpanSeries.FIRST_LOSS + scenario] = losses.get(scenario).scaled(SpanSeries.LOSS_PLACES);
        }
        rows.add(row);
    }

    private void addSeries(String exchange, Element product, Element series, List<long[]> rows) {
        String name = String.join(
                ":", exchange, product.one("pfCode").text(), series.one("pe").text());
        Product owner = new Product(exchange, product.one("pfId").text());
        rows.stream()
                .sorted(Comparator.comparingLong(row -> row[0]))
                .gather(Gatherers.windowFixed(SpanSeries.MOST_CONTRACTS))
                .forEach(piece -> unlinked.add(new Unlinked(
                        owner,
                        name,
                        piece.stream().flatMapToLong(Arrays::stream).toArray())));
    }

    /** A product that is in no combined commodity is left out. */
    private List<SpanSeries> linked(Map<Product, Link> links) {
        List<SpanSeries> all = new ArrayList<>();
        for (Unlinked series : unlinked) {
            Link link = links.get(series.product);
            if (link != null) {
                Long scale = link.deltaScale();
                for (int at = 0; scale != null && at < series.cells.length; at += SpanSeries.WIDTH) {
                    series.cells[at + SpanSeries.DELTA_SCALE] = scale;
                }
                all.add(new SpanSeries(series.name, link.commodity(), series.cells));
            }
        }
        if (all.isEmpty()) {
            throw new InvalidInputException(
                    "the SPAN file has no future or option with a risk array of rate class 1 and a combined commodity");
        }
        return all;
    }

    private static Kind kindOf(Element right) {
        return switch (right.text()) {
            case "C" -> Kind.CALL;
            case "P" -> Kind.PUT;
            default -> throw right.refusal("is neither C nor P");
        };
    }

    /** Limits the unpacked size. It ignores the parser's close, as an archive is read on after its entry. */
    private static final class Bounded extends FilterInputStream {
        private final long most;
        private long count;

        Bounded(InputStream in, long most) {
            super(in);
            this.most = most;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int read = super.read(bytes, offset, length);
            count += Math.max(0, read);
            if (count > most) {
                throw new InvalidInputException("the SPAN file is past the limit of " + most + " bytes");
            }
            return read;
        }

        @Override
        public void close() {}
    }
}
