from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("billing", "0001_initial")]
    operations = [migrations.AddField("Invoice", "status", models.TextField(default="open", db_index=True))]
