// Where a worker enters what their bank booked. Nothing is filled in: a tick must rest on their reading.
import { Invalid } from "../verify/wire.ts";
import { element } from "../view/dom.ts";
import { type Booking, readBooking } from "./booking.ts";

export interface BookingListener {
  onEntered(booking: Booking): void;
  onRefused(why: string): void;
  /** Whatever was said of the earlier values no longer holds. */
  onChanged(): void;
}

type Property = "type" | "name" | "value" | "inputMode" | "autocapitalize" | "spellcheck";

function input(properties: Partial<Pick<HTMLInputElement, Property>>): HTMLInputElement {
  return Object.assign(element("input", ""), properties);
}

export function bookingForm(listener: BookingListener): HTMLFormElement {
  const amount = input({ inputMode: "decimal" });
  const currency = input({ autocapitalize: "characters", spellcheck: false });
  const ways = ["in", "out"].map((value) => input({ type: "radio", name: "direction", value }));
  const form = element(
    "form",
    "booking",
    element("p", "", "Enter what your bank booked:"),
    element("label", "", "Amount", amount),
    element("label", "", "Currency code", currency),
    ...ways.map((way) => element("label", "choice", way, `Money ${way.value}`)),
    element("button", "", "Compare"),
  );
  form.autocomplete = "off";
  form.addEventListener("input", listener.onChanged);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const direction = ways.find((way) => way.checked)?.value ?? "";
    try {
      listener.onEntered(readBooking(amount.value, currency.value, direction));
    } catch (error) {
      if (!(error instanceof Invalid)) throw error;
      listener.onRefused(error.message);
    }
  });
  return form;
}
