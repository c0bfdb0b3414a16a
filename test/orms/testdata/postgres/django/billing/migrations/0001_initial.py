from django.db import migrations, models


class Migration(migrations.Migration):
    operations = [
        migrations.CreateModel(
            "Customer",
            [("id", models.BigAutoField(primary_key=True)), ("name", models.CharField(max_length=100, unique=True)), ("details", models.JSONField())],
            options={"db_table": "customers"},
        ),
        migrations.CreateModel(
            "Invoice",
            [
                ("id", models.BigAutoField(primary_key=True)),
                ("customer", models.ForeignKey("billing.Customer", models.CASCADE)),
                ("amount", models.DecimalField(max_digits=12, decimal_places=2)),
            ],
            options={"db_table": "invoices"},
        ),
    ]
