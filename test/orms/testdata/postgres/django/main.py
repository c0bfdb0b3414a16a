import os
from decimal import Decimal
from urllib.parse import urlparse

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction
from django.db.models import Sum

url = urlparse(os.environ["DATABASE_URL"])
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "HOST": url.hostname, "PORT": url.port, "USER": url.username, "NAME": url.path[1:]}},
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "billing"],
    TIME_ZONE="Europe/Berlin",
)
django.setup()
call_command("migrate", "auth", verbosity=0)
call_command("migrate", "billing", "0001", verbosity=0)

from billing.models import Customer, Invoice  # noqa: E402
from django.db.migrations.loader import MigrationLoader  # noqa: E402

InitialInvoice = MigrationLoader(connection).project_state(("billing", "0001_initial")).apps.get_model("billing", "Invoice")
customer = Customer.objects.create(name="Nordfracht", details={"port": "Hamburg"})
InitialInvoice.objects.bulk_create(InitialInvoice(customer_id=customer.id, amount=Decimal(amount)) for amount in ["100.10", "200.20"])
try:
    Customer.objects.create(name="Nordfracht", details={})
except IntegrityError:
    print("duplicate refused")
Customer.objects.bulk_create([Customer(name="Nordfracht", details={"port": "Rotterdam"})], update_conflicts=True, unique_fields=["name"], update_fields=["details"])

with transaction.atomic():
    customer = Customer.objects.select_for_update().get(details__has_key="port")
    InitialInvoice.objects.create(customer_id=customer.id, amount=Decimal("300.30"))
    input("waiting\n")
    InitialInvoice.objects.create(customer_id=customer.id, amount=Decimal("400.41"))

call_command("migrate", verbosity=0)
Invoice.objects.filter(amount__lt=250, customer__name__istartswith="nord").update(status="paid")
customer = Customer.objects.filter(invoice__status="open").annotate(unpaid=Sum("invoice__amount")).get(details__port="Rotterdam")
print(customer.details["port"], customer.unpaid)
print(*sorted(column.name for column in connection.introspection.get_table_description(connection.cursor(), "invoices")))
