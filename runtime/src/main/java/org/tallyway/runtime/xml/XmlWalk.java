package org.tallyway.runtime.xml;

import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Streams through an XML document of any length. One with a DOCTYPE is refused, so no entity is
 * ever expanded and nothing is ever fetched.
 */
public final class XmlWalk implements AutoCloseable {
  /** Longer text is cut. No field of a bank's message comes near it. */
  private static final int MAX_TEXT_CHARS = 4096;

  private final XMLStreamReader in;
  private final StringBuilder text = new StringBuilder();
  private final ArrayDeque<Opened> open = new ArrayDeque<>();

  private record Opened(String path, long line, Map<String, String> attributes) {}

  /**
   * An element that has just ended.
   *
   * @param path the names from the root down, as in {@code /Document/GrpHdr/MsgId}
   * @param line where it began
   */
  public record Element(String path, long line, Map<String, String> attributes, String text) {
    /** The rest of the path, if the element lies within {@code ancestor}. */
    public Optional<String> below(String ancestor) {
      return path.startsWith(ancestor) && path.startsWith("/", ancestor.length())
          ? Optional.of(path.substring(ancestor.length() + 1))
          : Optional.empty();
    }
  }

  private XmlWalk(InputStream bytes) throws XMLStreamException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    // These count each &amp; too. With no DOCTYPE, no reference makes a text longer.
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    in = parsing(() -> factory.createXMLStreamReader(bytes));
  }

  private interface Step<T> {
    T take() throws XMLStreamException;
  }

  /** The parser throws unchecked exceptions for some input, as for an emoji in a DOCTYPE. */
  private static <T> T parsing(Step<T> step) throws XMLStreamException {
    try {
      return step.take();
    } catch (RuntimeException unreadable) {
      throw new XMLStreamException(unreadable);
    }
  }

  /**
   * Shows each element as it ends, and throws an {@link InvalidException} at the first fault.
   *
   * @param namespace what the root's namespace must start with
   */
  public static void read(InputStream bytes, String namespace, Consumer<Element> visitor) {
    try (var walk = new XmlWalk(bytes)) {
      walk.visitAll(namespace, visitor);
    } catch (XMLStreamException malformed) {
      String where =
          malformed.getLocation() == null
              ? ""
              : " at line " + malformed.getLocation().getLineNumber();
      throw new InvalidException("it is cut short, or is not well-formed XML" + where);
    }
  }

  @Override
  public void close() throws XMLStreamException {
    in.close();
  }

  private void visitAll(String namespace, Consumer<Element> visitor) throws XMLStreamException {
    while (in.hasNext()) {
      switch (parsing(in::next)) {
        case XMLStreamConstants.DTD -> throw new InvalidException("it has a DOCTYPE");
        case XMLStreamConstants.START_ELEMENT -> enter(namespace);
        case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA ->
            text.append(
                in.getTextCharacters(),
                in.getTextStart(),
                Math.min(in.getTextLength(), MAX_TEXT_CHARS - text.length()));
        case XMLStreamConstants.END_ELEMENT -> {
          Opened ended = open.removeLast();
          visitor.accept(
              new Element(ended.path, ended.line, ended.attributes, text.toString().strip()));
          text.setLength(0);
        }
        default -> {}
      }
    }
  }

  private void enter(String namespace) {
    if (open.isEmpty() && !String.valueOf(in.getNamespaceURI()).startsWith(namespace)) {
      throw new InvalidException("it is another kind of document than " + namespace);
    }
    var attributes = new HashMap<String, String>();
    for (int i = 0; i < in.getAttributeCount(); i++) {
      attributes.put(in.getAttributeLocalName(i), in.getAttributeValue(i));
    }
    String parent = open.isEmpty() ? "" : open.getLast().path;
    open.add(
        new Opened(parent + "/" + in.getLocalName(), in.getLocation().getLineNumber(), attributes));
    text.setLength(0);
  }
}
