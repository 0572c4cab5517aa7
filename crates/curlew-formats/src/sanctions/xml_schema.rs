//! The elements of the official XML lists, by which a changed schema is noticed.

use super::ListFormat;

const OFAC_ELEMENTS: &str = "publshInformation Publish_Date Record_Count uid firstName lastName \
    title sdnType remarks programList program akaList aka type category addressList address address1 \
    address2 address3 city country postalCode stateOrProvince region idList id idType idNumber \
    idCountry issueDate expirationDate dateOfBirthList dateOfBirthItem dateOfBirth mainEntry \
    placeOfBirthList placeOfBirthItem placeOfBirth nationalityList nationality citizenshipList \
    citizenship vesselInfo callSign vesselType vesselFlag vesselOwner grossRegisteredTonnage tonnage";

const EU_ELEMENTS: &str = "remark regulation publicationUrl subjectType nameAlias \
    regulationSummary citizenship birthdate identification address contactInfo";

const UN_ELEMENTS: &str = "INDIVIDUALS ENTITIES DATAID VERSIONNUM FIRST_NAME SECOND_NAME THIRD_NAME \
    FOURTH_NAME NAME_ORIGINAL_SCRIPT UN_LIST_TYPE REFERENCE_NUMBER LISTED_ON GENDER COMMENTS1 \
    HAS_INTERPOL_LINK INTERPOL_LINK NATIONALITY VALUE LIST_TYPE LAST_DAY_UPDATED LAST_REVIEWED_ON \
    INDIVIDUAL_ALIAS ENTITY_ALIAS QUALITY ALIAS_NAME INDIVIDUAL_ADDRESS ENTITY_ADDRESS COUNTRY NOTE \
    INDIVIDUAL_DATE_OF_BIRTH TYPE_OF_DATE YEAR INDIVIDUAL_PLACE_OF_BIRTH INDIVIDUAL_DOCUMENT SORT_KEY \
    SORT_KEY_LAST_MOD DESIGNATION CITY STATE_PROVINCE DATE STREET TITLE TYPE_OF_DOCUMENT \
    TYPE_OF_DOCUMENT2 NUMBER ISSUING_COUNTRY FROM_YEAR TO_YEAR DATE_OF_EXPIRY DATE_OF_ISSUE \
    COUNTRY_OF_ISSUE CITY_OF_BIRTH COUNTRY_OF_BIRTH CITY_OF_ISSUE DATE_OF_BIRTH ZIP_CODE SUBMITTED_BY";

/// Returns the names of the elements of `format`, except those of its root and its entries.
pub(super) fn list_elements(format: ListFormat) -> impl Iterator<Item = &'static str> {
    let names = match format {
        ListFormat::OfacXml => OFAC_ELEMENTS,
        ListFormat::EuXml => EU_ELEMENTS,
        _ => UN_ELEMENTS,
    };
    names.split_whitespace()
}
